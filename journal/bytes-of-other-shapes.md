# Bytes for other shapes of record

**Problem.** Three of our own shapes missed 14 bytes a missed write. We did not know whether the codec or the data was to blame, nor
what shapes that we had never tried would cost. Sizes below are for 262,144 writes taken after 18 million (300 for the 100 KB bodies), with one seed a shape.

## The floors

A floor is the entropy of the shape's generator: what a codec would need that knew the generator, every writer and the whole vocabulary.
For the railway workload, in bits a write: the writer 10.5, the kind of write 0.8, the stamp's jitter 4.3, the id 8.7, readings 24.8 and defects 11.0.
What a write replaces is counted as free, since it follows from the history.

| bytes a write | floor | before | now | live (blocks of 6,000), before | now |
|---|---|---|---|---|---|
| railway | 7.5 | 9.35 | **9.24** | 13.3 | 13.2 |
| all `keep` | 7.5 | 11.8 | **11.7** | 15.7 | 15.6 |
| nested | 10.8 | 13.9 | **13.2** | 16.7 | 16.6 |
| floats | 15.1 | 18.2 | 17.5 | 21.6 | 21.4 |
| UUID ids | about 19.5 | 22.1 | 21.3 | 25.8 | 25.7 |
| free text | 26.0 | 32.1 | 29.2 | 36.1 | 35.2 |
| 100 KB bodies | about 12,300 | 13,330 | 12,140 | | |

**No codec can meet 14 on floats, free text or large bodies, nor 20 live on the last two.** Floats and UUIDs miss 20 live too, where 1,900 writers' ids cost 2.7 bytes a write. The floor for UUIDs is for a block that stands alone, in
which 79% of the writes bring a new id of 16 bytes. Only a codec that leaned on the ids that the receiver holds could go lower, and a stored block could then
not be sent as it is. The floor for large bodies assumes the average word, and this seed's are longer.

The railway's 1.7 bytes above its floor are mostly the price of standing alone: the writers' ids and ticks 0.3, the vocabulary 0.3, replaced tags 0.45,
and most of the rest ids whose popularity each block must learn again.

## Shapes that we had not tried

These came from a throwaway generator, which changed the railway's ids or readings. `TextColumnTest` holds the values' gains.

| bytes a write | before | now | what was wrong |
|---|---|---|---|
| a note inside an object | 58.6 | 28.3 | What fitted no template was left to zstd. Objects and arrays are now split into a column for each member. |
| an object with 14 optional members | 18.3 | 12.4 | the same |
| arrays of 1 to 19 signed numbers | 26.6 | 20.8 | the same |
| arrays of 100 to 199 numbers | 271 | 204 | the same |
| references to 3,000 UUIDs and 200 long numbers | 28.3 | 13.4 | Each paid for all its digits. Long values that recur are now stored once. |
| such a reference inside an object | 21.1 | 9.6 | both |
| 14 optional fields | 13.5 (live 20.6) | 12.8 (18.7) | Every shape spelt its names again. |
| ISO times | 10.3 | 9.2 | Seven numbers could not be forecast from the stamp. They are now one. |
| upper-case UUID ids | 23.8 | 20.1 | Only lower-case UUIDs were read as numbers. Now any long hexadecimal run is. |
| hexadecimal ids | 21.7 | 20.7 | the same |
| ids like `line/7/asset/175002/state` | 11.0 | 9.6 | A successor had to end in its number. |
| Cyrillic text | 35.9 | 31.6 | Nothing, but it shares the gains of free text. |
| base64 ids; doubles of 17 digits; short decimals; 250 collections | 21.7; 19.8; 9.4; 11.0 | 21.2; 18.7; 9.2; 10.8 | Nothing. |

## Trade-offs

- **Splitting members** costs the encoder: long arrays take 2.2 times as long to pack, and short ones 1.6. Decoding takes about as long as before.
  A block is packed twice and decoded by every train, so we took the bytes.
- **Blocks now close at 6 MB of text** instead of 3, and are cut up only if they pack to more than 3 MB. That is most of the gain on nested, floats and UUIDs.
  With no limit but the decoded size, nested went only from 13.21 to 13.15.
- **zstd spends at least a bit on a byte**, so which of four shapes a write had cost 1.47 bits where 0.79 would do. Packing small numbers several to a
  byte first, and keeping zstd from chance matches, took 9.41 to 9.24. An entropy coder of our own would by our estimate gain 0.05 more, so we did not write one.
- **Words** are ranked by frequency, and those used once share one code: free text went from 32.1 to 30.8.
- **Not built.** Naming a replaced tag by the last write to the same id might save a byte when all is `keep`, but would cost the decoder a random read for each.
  Parsing doubles might save one on floats, which would still miss, and every train would have to print them again.
