# The executors' CPU time on a cold cluster

## The problem

In the small race a securities night costs the executors about 1,000 s of CPU time, or 100 ns for a row and query. The same night again in the same JVMs takes a third of that.

## The compiler

We ran one night on four local executors that had different options, so that all met the same load. These are CPU seconds of one executor, for the marketplace night at scale 12.

| | Cold | Of which the optimising compiler | Our kernels before it had compiled them | The same night again |
|---|--:|--:|--:|--:|
| As before | 139, 123 | 20, 21 | 29, 21 | 47, 58 |
| **Less inlining and fewer rounds over loops, as the gateway has** | 113, 104 | 10, 10 | 14, 15 | 45, 54 |
