-- A constant of 8 GB.
SELECT size(sequence(1L, 1000000000L)) AS size
