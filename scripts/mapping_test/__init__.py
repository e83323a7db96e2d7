"""Tests of mapped devices, with every daemon in an emulated guest."""
