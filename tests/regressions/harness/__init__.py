"""Local clusters of real processes for the scripts in ../scenarios."""
