# Rounding a fold

## The problem

On 247 workers the triangle got 176 cells, although on 250 it got 249. So a few lost machines left 71 workers idle.

A fold with the share *s* has (*s*³ − *s*)/3 full cells, and *s* light ones whose point repeats one bucket. Light cells were packed three to a
worker only where that saved 5% of the cells. We had guessed that a smaller saving changes nothing, but it decides whether the next share fits.

## What was done

The search now also tries the next share with all light cells packed. It keeps the loose form where that fits, so no plan changes unless it gains.
The figures are the planner's, for 6 billion rows and every count of workers from 32 to 2,000. No run was timed.

| | Before | After |
|---|--:|--:|
| Cells on 247 workers | 176 | 243 |
| The busiest of them, million rows | 281 | 222 |
| Counts whose busiest worker has fewer rows than before; more | | 96; none |
| Counts that leave over 5% of the workers, and over two, idle | 1,504 | 1,408 |

**So most counts still leave workers idle.** The worst is 41 workers, with 22 cells. From one share to the next the cells grow by (1 + 1/*s*)³.

## Designs for the rest, worked out on paper and not built

| Design | Outcome |
|---|---|
| One more bucket of half the weight, whose cells are merged in pairs | A merged cell has 3.5 tiles of rows where others have 3. From a share of 7 on, that is more than the busiest has today |
| Idle workers take slivers of the others' cells | A sliver of one variable needs a whole tile of the opposite atom, so a helper gets far more rows than work |
| Fold at a small share *m*, and cut each folded cell again by unfolded shares such as 1×1×2, 1×2×2 or 2×2×3 | Gives many more sizes, *m*³/3 times 2, 4, 12 and so on. These shapes cost 6%, 5% and 2% more rows than a cube of the same volume |

The third is the one to build. Its tiles are those of a finer fold, and joined point by point they would be visited 1.3 to 2.6 times as often.
So a region must first be able to index a set of tiles as one, where today it takes only consecutive ones.
