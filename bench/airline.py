#!/usr/bin/env python3
"""Writes a night of ordinary joins, with no ring, over the tables of airline.sql.

    airline.py OUT [QUERIES] [SEED]

There are 25 fixed queries, so it writes no more than that, and the seed does not matter.
"""

import night_folder

if __name__ == "__main__":
    night_folder.main(lambda queries, seed: night_folder.listed_in("airline-queries.sql")[:queries], __doc__)
