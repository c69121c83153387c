"""`dejima demo`: a four-member alliance with live bookings."""
