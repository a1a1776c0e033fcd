# An analyst's trial hid the operators' night

**Found by.** The [check of named nights](../checks/named-nights-and-thresholds.md), which left it as it was.

**How it showed.** After Ada had run a night of her own, an operator's `results('ada/x')` gave her rows, even with the name of an operators' night. So did her files in the next operators' night.

**Cause.** Both owners' nights were in one list, ordered by time.

**Fix.** For an operator and within an operator's night, the operators' nights come first. For an analyst who names a night, their own comes first.

**Test.** `test_an_analysts_trial_hides_no_operators_night`.

**Cost.** An operator cannot read Ada's trial while an operators' night of the same name has that query.
