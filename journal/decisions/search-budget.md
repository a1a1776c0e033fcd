# A budget for each key's searches

**The problem.** Query k03 of the `cards` night spent 46 of its 51 CPU seconds in semi-joins ([unseen-nights.md](../measurements/unseen-nights.md)). Its keys have hundreds of rows,
and each row could try 256 partners. Most searches ended by keeping the row.

**The choice.** The searches of one key share a `SearchBudget`. It starts at 256 tries, each row on either side adds 8, and a search that removes its row, or some bits of its mask,
adds 128. When it is spent, each row still tries 8 partners, so rows with short windows still go, and they refill it. It depends only on the rows that the revision reads,
so a repeated reduction leaves the same survivors.

## Options

An instrumented build ran every option on the same rows in `findPartners`, and went on with the survivors of the first. The cells are millions of tries / thousands of rows removed.

| For a row | For a removal | k03 | Varied | Marketplace |
|--:|--:|--:|--:|--:|
| No budget | | 2,481 / 2,769 | 170 / 8,296 | 0.68 / 900 |
| 8 | 0 | 174 / 1,008 | 73 / 7,711 | 0.62 / 895 |
| 8 | 32 | 209 / 1,359 | 89 / 8,039 | 0.68 / 900 |
| 8 | 64 | 265 / 1,736 | 99 / 8,134 | 0.68 / 900 |
| **8** | **128** | 404 / 2,236 | 119 / 8,268 | 0.68 / 900 |
| 8 | 256 | 569 / 2,419 | 131 / 8,285 | 0.68 / 900 |
| 16 | 64 | 450 / 1,999 | 109 / 8,171 | 0.68 / 900 |

k03 made another 656 million tries while it narrowed masks, so those searches have the budget too. The varied night made 0.4 million there, and the marketplace queries none.

## Whole nights

Each is one cold run of the whole process, with its layout and its JIT compiler. The two builds ran side by side on 4 cores of a very busy computer, and gave the same answers.

| | CPU seconds before | After | Rows shuffled before | After |
|---|--:|--:|--:|--:|
| k03, scale 8 | 74 | 58 | 6,589,664 | 7,215,779 |
| Varied, 100 queries, 4 million transfers | 113 | 115 | 4,468,027 | 4,467,897 |
| Marketplace, 16 queries, scale 2 | 89 | 84 | 3,331,117 | 3,331,117 |

The marketplace's searches are the same in both builds, so its 6% shows the noise.

## A wrong guess, and what is left

Reductions take a third of the marketplace night's CPU time, and we hoped that this would cut it. But these queries took 83 million rows into semi-joins, and made only 17 million tries,
nearly all in `markPairs`. Long searches are not their cost at this scale.

k03 is still far from DuckDB's 1.9 s. Sorting a large key's rows by a narrow band's measure would make its searches both short and exact. That was not built.

**It is not in the product.** `cf71b23a` has the change, and the next commit takes it out. It gained on one query only, and keys are far larger at 6 billion transfers, where a search that stops early
may leave many more survivors. It should be measured on a large varied night first.

Long windows are now searched with a bitmap index instead, which needs no smaller budget ([semi-join-kernel.md](semi-join-kernel.md)).
