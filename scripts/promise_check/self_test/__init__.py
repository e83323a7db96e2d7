"""Shows that each check accepts correct behavior and rejects incorrect behavior."""
