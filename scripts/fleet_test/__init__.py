"""The modules of scripts/fleet-test. phases.py holds the scenario."""
