"""All of the suite, less the tests that no requirement in features.py can turn off."""

from sqlalchemy import ForeignKeyConstraint, testing
from sqlalchemy.ext.compiler import compiles
from sqlalchemy.testing import suite
from sqlalchemy.testing.suite import *  # noqa: F403

EXCLUDED = {
    "A table has no constraints or indexes": """ComponentReflectionTest CompositeKeyReflectionTest LongNameBlowoutTest
        ComponentReflectionTestExtra.test_nullable_reflection""",
    "A table does not limit its text": "ComponentReflectionTestExtra.test_string_length_reflection",
    "A table's name has only letters, digits, _ and -": "QuotedNameArgumentTest",
    "An INSERT gives its receipt as a row": "InsertBehaviorTest.test_no_results_for_non_returning_insert",
}

for reason, names in EXCLUDED.items():
    for name in names.split():
        group, _, method = name.partition(".")
        if method:
            setattr(getattr(suite, group), method, lambda self, reason=reason: testing.config.skip_test(reason))
        else:
            del globals()[group]


@compiles(ForeignKeyConstraint)
def leave_out(constraint, compiler, **options):
    """The tables of the joins' tests have foreign keys, which a gateway refuses."""
