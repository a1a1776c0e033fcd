# Shaping the manual

**The problem.** At `04033450`, `docs/` was 24 pages in one folder, with 56,000 words by `wc -w`. Each bug fix had added a sentence to the page that it touched.
So the page on nights reached broken links in its second paragraph, and no page said what a share or a layout is before using the word.

| Option | Result |
|---|---|
| Only sort the pages into folders | Done first, in `5377b96f`, so that others could go on editing. Start and guide would still have had about 18,000 words |
| Delete the edge cases | Not tried. Most are limits that a user can meet, and several back a row of `faults/PROMISES.md` |
| Give each task a short page, and move its edge cases to a page of the reference | Chosen. The rewrite left about 36,000 words, of which start and guide had 6,100, with new pages on concepts, plans, errors and symptoms |

**What left the manual.** The cases and causes of Spark's wrong answers are now [an entry of the journal](../bugs/sparks-wrong-answers.md).
The internals lost most thresholds and class names, which the code has and which change often. Three small tables of timings went, since their builds are not in the history.
The changelog lost the rows that only told of a fixed bug and asked nothing of the reader.

**What running the examples found.**

- The guide's first example of `result_changes` began `FROM ... WHERE`, a form that Spark does not parse. It needs a `SELECT`.
- The recipe for copying `users` and `results` failed on an insecure cluster, which has no `users`. A Hadoop glob takes whichever exist, and was run on both kinds of cluster.
- The example of a slow query was meant to show a large gain in `explain`. A bound in place of `date_format` saves only 43% of the grid's rows on 64 workers, but 96% in a night, where the reduction can use it. So the page shows both.

**What is not guarded.** Tests run the tutorial, and compare the tables of settings and procedures with the code. No test runs the other examples or follows the links.
