# Ten thousand new seeds on the fixed code

| Command | Build | Queries | What it found |
|---|---|--:|---|
| `fuzzing/queries 100100000 5000 8` | `c319347` | 5,000 | No wrong answer, and two failures: [a ROLLUP over a repeated column](../bugs/rollup-over-a-repeated-column.md) and [settings lost under an RDD](../bugs/settings-lost-under-an-rdd.md). Nine errors are stock Spark's too |
| `fuzzing/queries batches 100100000 42 8 3 2` | `47db493` | 5,040 | No wrong answer. Sixteen queries of two seeds took two rounds where the fuzzer expected one. Three errors are stock Spark's too |

The sixteen have a join whose only key is `t0.tag + t1.tag`, which [now ends a block](../bugs/key-from-two-tables.md). The fuzzer allows that one round more, where
stock Spark's plan shows such a join. The four seeds that failed pass since; the other seeds were not run again.
