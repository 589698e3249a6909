# N982. A schema judges some numbers wrongly

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

`1e19` passed `integer` with `maximum: 100`, and failed `minimum: 0`. `multipleOf` was wrong above 2^53, `[7,7.0]` was unique, `maxLength: 4294967295` refused every string, and `uniqueItems` refused an object with two equal values.

## Cause

The validating library cuts a whole decimal to 64 bits, tells an integer's node from a decimal's, takes `multipleOf` through a double, cuts sizes to 32 bits, and applies `uniqueItems` to objects.

## Mend

Each number gets one kind of node, by its value. `ExactKeywords` overrides `multipleOf` and `uniqueItems`, and caps sizes at 2^31 - 1, which no value reaches. `RecordSchemaTest` holds every keyword on numbers against exact arithmetic, for each pair of 25 numbers.

Refusing huge sizes would have been simpler, but schema generators write them for "no limit", and such schemas are already stored.
