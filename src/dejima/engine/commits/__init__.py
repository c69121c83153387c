"""What a database stores about its commits: positions, timelines, the feed and key history."""
