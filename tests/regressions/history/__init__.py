"""A recording load with a fault injector, and a checker of its record."""
