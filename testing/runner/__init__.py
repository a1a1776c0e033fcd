"""Builds the project once, and then runs its tests and linters. See testing/README.md."""
