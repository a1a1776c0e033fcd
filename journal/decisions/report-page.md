# The night's page: data in a file that draws itself

The page must open from a results folder with no server, and also be a tab of Spark's web UI. Drawing it on the JVM would put
every query's heat maps into the file as shapes: 8 million for 2,000 queries on 2,000 cells. So the file holds JSON and a few
hundred lines of plain JavaScript, which draw only the query that is open. The tab tells the gateway's latest queries as if
they were a night, and shows the same file in a frame. A chart library was not tried: the charts are rectangles and lines, and
each report would have to carry a copy.

Even as numbers, all cells are too many, so the page keeps a million. Neighbouring cells are then shown as their busiest rather
than their mean, which would hide the one hot cell that the map exists to show. The price is that a noisy map looks hotter than it is.
`ReportPageTest` opens a night of that size in Chromium, and holds it under 12 MB.

Cells are coloured by their load over the mean, in fixed steps, rather than from least to most: otherwise a perfect 1.01 would look as
alarming as a bad 40. Variables were first named a, b, c; the screenshot of a real query, whose atoms have those names, changed them
to Greek.
