# Rows against columns, block size, and repacking

A train's catch-up is bound by its link, so bytes for each write are the figure that matters. We needed 14 in a backlog
and 20 live, links included, with no schema and with every value returned byte for byte. We built binary rows under
zstd level 1 first (`5aedd2e`), and then columns (`e3f8e66`; see [the format](../docs/formats.md)).

These figures are for the format as it was then. [Decoding](decoding-blocks.md) and [other shapes](bytes-of-other-shapes.md) were reworked later.

Sizes include the header, with 2,400 writers' random clock ids, skewed wall clocks and replaced tags. The size tables share
one seed: up to 262,144 writes, taken after 18 million, over 10 million assets. `bin/tideline bench blocks`, last in `accebff`, repeats
the columns' figures; other seeds, some with a shorter lead-in, gave 9.2 to 9.8 for full blocks and 14.8 to 15.7 for 3,000.

| bytes a write, by writes in a block | 1 | 25 | 300 | 1,000 | 3,000 | 6,000 | 16,384 | 32,768 | 65,536 |
|---|---|---|---|---|---|---|---|---|---|
| rows | 131 | 45.9 | 35.5 | 31.9 | 28.5 | 27.2 | 25.2 | 24.4 | 24.0 |
| columns | 134 | 36.5 | 22.9 | 18.5 | **15.1** | 13.2 | 11.0 | 10.0 | **9.4** |

| other records: blocks of 3,000 / full blocks | rows | columns |
|---|---|---|
| UUID ids | 46.9 / 43.7 | 27.8 / 22.1 |
| nested objects | 38.4 / 34.5 | 18.6 / 13.9 |
| doubles at full precision | 40.2 / 35.9 | 23.4 / 18.2 |
| free text in every reading | 80.8 / 76.9 | 39.7 / 32.2 |
| 100 KB in every reading (300 writes) | 27,700 | 14,400 |
| all `keep` | 34.9 / 30.4 | 18.0 / 11.9 |

**Columns won.** Rows miss both targets at any block size, and are hardly smaller for a single write, so we did not keep them
even for tiny blocks. UUIDs, doubles and free text still miss 14 and 20: most of what is left of them is random. The
text is drawn from 5,000 words, which suits a dictionary better than real prose would.

| what each idea is worth: bytes with it switched off | blocks of 3,000 | full blocks |
|---|---|---|
| nothing off | 15.1 | 9.4 |
| templates (numbers stay digits) | 19.5 | 12.2 |
| buckets (one width for a whole column) | 17.7 | 12.2 |
| forecasts | 15.7 | 10.5 |
| words | 15.6 | 10.2 |
| id codes (repeats and successors) | 15.4 | 10.1 |
| successors alone | 15.3 | 9.8 |

## Block size and repacking

A block that stands alone must name each writer in it, and must spell out each id and word once. With 2,400 writers that is
spread thinly only over tens of thousands of writes. So a live sender must gather about 1,000 writes to stay under 20,
and a log left as it arrived would miss 14. Joining blocks of 3,000 into full ones took them from 15.1 to 9.4 bytes for 1.0 µs
a write; blocks of 25 went from 36.6 to 9.6 for 1.5 µs. At 30,000 writes a second that is 3 to 5% of a core, once, for
38% off every later catch-up. We stopped at 65,536 writes: the last doubling gained only 6%, and such a block already
takes a second at 5 Mbit/s and up to 10 MB to hold decoded.

## Time

| CPU ns a write | encode | parse | decode | verify |
|---|---|---|---|---|
| rows, full blocks | 1,210 | 1 | 1,260 | 1,270 |
| columns, full blocks, run beside it | 1,310 | 2 | 420 | 460 |
| columns, full blocks, best run | 930 | 1 | 220 | 280 |
| columns, blocks of 3,000 | 1,210 | 15 | 300 | 380 |
| columns, blocks of 1 | 3,100 | 580 | 3,800 | 2,100 |

The machine was shared and busy, and the same code varied twofold. The rows decoder was never tuned and made an object
of each write, so this shows only that columns need not be slow.

## Wrong guesses

- We expected to decode in 100 ns. The first columns took about 500, with a flat profile. Fewer temporary arrays and
  handling digits eight at a time cut allocation from 480 to 340 bytes a write, and time by perhaps a fifth, which is
  within the noise. The larger gain was not to decode twice: `verify` now leaves its work for the store to take.
- We expected the ids' regularities to be the main prize. They are worth 0.8 bytes; turning digits into numbers is worth 2.8.
- We first closed a block *after* the write that filled it. A few bodies made of long names could then have produced a
  block that no reader would take. A write is now weighed before it goes in.
