# A heartbeat carries what has changed

Being measured.
