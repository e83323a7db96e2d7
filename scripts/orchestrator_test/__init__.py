"""Tests of the CSI driver under real orchestrators, whose node agents run in an emulated guest."""
