"""A seeded, randomized test that compares every byte of files on three mounts with a model."""
