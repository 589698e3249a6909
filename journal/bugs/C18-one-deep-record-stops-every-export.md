# C18. One deep value of 2 KB breaks `export`, `scan` and `get` at every replica

Status: mended

Scripts: `one-deep-record-stops-every-export`, `deep-value-breaks-export`

## How it showed

One deep value of 2 KB breaks `export`, `scan` and `get` at every replica, and the Java feed skips it. `one-deep-record-stops-every-export`, `deep-value-breaks-export`
`client.Json` lifts only Jackson's read limits, and `ChangeFeed` moves its cursor before it decodes. 1,024 colliding field names did the same, once.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

`Json` writes any depth, does not intern names, and does not indent a value that is over 64 deep. `ChangeFeed` moves its cursor only once an event is decoded, and meets the same event again if that threw.

## Test

`TidelineTest.anyValueThatAReplicaTakesCanBeReadAndPrinted` and `theFeedDoesNotPassOverAChangeThatItCannotRead`. Both scripts pass.
The tests of the first mend were run on the code from before it, and failed.

## Attack

Arrays and objects that are 100,000 deep, with a huge exponent and half a surrogate pair, went through `get`, `scan`, `query`, `export`, `import` and `backup`. Nothing was found. The feed was only read.

## Cost

None.
