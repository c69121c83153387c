"""The Gimlet Mobility Alliance: taxi fleets, booking apps, dispatchers and an airport."""
