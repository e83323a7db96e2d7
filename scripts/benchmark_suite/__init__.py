"""The modules of scripts/benchmark. catalog.py lists the cases."""
