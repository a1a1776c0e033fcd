# A kept DataFrame used a replaced function's old value

**Found by.** [A check of stored functions](../checks/functions-graphs-and-sweeps.md), by reading.

**Cause.** A call's body carries its definition, which is compared with the version's before each run. But Spark's analyser computes some values and drops their expressions:
a PIVOT's values, `IDENTIFIER`, the schema of `from_json`, the arguments of `range`. An earlier fix marked two kinds of step, and no list of them can be complete.

**Fix.** `RememberLostCalls` notes every call that an analysis expands, with the calls inside it. Afterwards it marks the plan with those that no longer show in it, whatever dropped them. The two special cases are gone.
Marking every plan would be simpler, but a filter on top changes how Spark resolves a DataFrame's next step over an aggregate.

**Tests.** `StoredFunctionsTest.aDataFrameKnowsAFunctionThatOnlyGaveAnArgument` and `aDataFrameKnowsAFunctionThatAnotherHasCalled`.
