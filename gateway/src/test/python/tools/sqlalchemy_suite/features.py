"""What the suite may ask of a gateway."""

from sqlalchemy.testing import exclusions
from sqlalchemy.testing.requirements import SuiteRequirements

PRESENT = """boolean_col_expressions ctes datetime_historic datetime_interval datetime_literals datetime_timezone
    date_historic except_ infinity_floats intersect nullsordering precision_numerics_enotation_small
    precision_numerics_many_significant_digits precision_numerics_retains_significant_digits supports_bitwise_and
    supports_bitwise_not supports_bitwise_or supports_bitwise_shift supports_bitwise_xor timestamp_microseconds views
    window_functions"""

ABSENT = {
    "A table has no constraints or indexes": """duplicate_key_raises_integrity_error foreign_key_constraint_reflection
        implicitly_named_constraints index_reflection indexes_with_ascdesc named_constraints
        on_update_cascade primary_key_constraint_reflection reflect_indexes_with_ascdesc
        unique_constraint_reflection""",
    "No column numbers itself": "autoincrement_insert autoincrement_without_sequence implements_get_lastrowid",
    "There are no temporary tables": "temp_table_reflection temporary_tables",
    "Spark has no time of day": "time time_implicit_bound time_microseconds",
    "An assignment that would cut a time to its date is refused": "date_coerces_from_datetime",
    "An operator cannot create a schema": "schemas",
}


class Features(SuiteRequirements):
    pass


for name in PRESENT.split():
    setattr(Features, name, property(lambda _: exclusions.open()))
for reason, names in ABSENT.items():
    for name in names.split():
        setattr(Features, name, property(lambda _, reason=reason: exclusions.closed(reason)))
