# The inner of two case conversions was dropped

**Found by.** An independent tester.

**How it showed.** A join on `lower(upper(name))` did not match 'Weiß' with 'WEISS', although a join on `upper(name)` did.

**Cause.** Spark's rule `SimplifyCaseConversionExpressions` keeps only the outer conversion, which is right only for ASCII.

**Fix.** `SafeSettings` excludes the rule.

**Test.** A case of `SafeSettingsTest.mendsWhatStockSparkAnswersWrongly`.

**Cost.** Both conversions are computed.
