"""Runs SQLAlchemy's own suite for dialects. test_sqlalchemy_suite.py starts it, and gives it a gateway."""

from sqlalchemy.dialects import registry
from sqlalchemy.testing.plugin.pytestplugin import *  # noqa: F403

# The suite asks for the dialect by its driver's name too.
registry.register("hypercube.connect", "hypercube.dialect", "HypercubeDialect")
