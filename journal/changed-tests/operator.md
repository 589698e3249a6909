# The simulated operator

| | |
|---|---|
| The old test | `Operator` ran `accept-loss` wherever something was parked and some replica was restoring. It could do so any number of times, and each run restarted the minute. |
| Why it changed | It hid stalls: two seeds passed after 13 and 20 runs. |
| What replaces it | Each replica gets the command at most once. A write now counts as gone only if no log or store has it, and no parcel whose needs can be met. A parked parcel calls for the operator only if it can never be admitted. |

The 550 fixed seeds and 400 fresh seeds with damage passed with the stricter operator.

## Trusting a train after a loss

`accept-loss` no longer admits a train's removal of writes that nobody else knows of, since the train may be a thief. The replica logs the command that admits it.
So the operator, once it has accepted a loss, follows that line for a train that it knows to be honest. It does so once for each replica and train.
`NeighboursTest.withCertificatesAWriteThatOnlyACoachsStoreHas…` likewise names the train, where it ran plain `accept-loss`.
