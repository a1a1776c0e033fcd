-- Each task is busy with its one row for ever.
SELECT count(*) AS matches FROM range(0, 2, 1, 2) WHERE concat(repeat('a', 70), id) RLIKE '(.*a){30}!'
