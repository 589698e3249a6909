# Users, roles and tokens

## The problem

A work-order application was built on 0.4.0 as a new user would build it. Nobody could sign in: a token was anonymous and lived in a file on each of 2,400 machines, the weakest token could export everything, and nothing recorded who had signed off a repair. An earlier attempt (f4bca686) had users without roles, and could end a lost tablet's token only by removing its user.

## What was chosen

| question | chosen | rejected, and why |
|---|---|---|
| Where users live | Records in `_users`, a name that no client can give. They replicate, back up and recover like any record. | A list in the roster would be a second mechanism, which every link pays for. |
| A removal against a concurrent change | Each removal adds a random field. A change names the hash of the removals that its depot saw, and counts only while that is still the hash. | With last-writer-wins, a depot that was cut off would bring a dismissed user back. |
| Revoking one token | A field `revoked:ID`, which is kept until the user is removed. | A tombstone alone loses to the token if the revoking depot has not heard of it and has a slower clock. |
| Roles | Records of the same form, joined to the user when a token is checked. | Copying a role's ranges into its users would miss users that another depot makes meanwhile. |
| The cost of a check | A map from the token's hash to its rights, which is valid until the store's step passes a change to any user. | A timed cache would serve a removed user after the replica had shown the removal. |
| One filter | Every read of many records gets a `RangeView`, and the index checks its rows against the same ranges, since a count reads no record. `EveryRouteTest` walks the whole OpenAPI file as a restricted user, twice, with more secrets added in between. | A check in each call is forgotten by the next call. |
| The author's place | A cell in the block and a flag in the entry's kind. An anonymous write has the same bytes as in 0.4.0. | A hidden field would conflict, and would change exports and ETags. |

## What a check costs

One client read one record 400,000 times over one connection, in alternate runs of 10,000 with an anonymous token and with that of a user who has a role. The replica had three shared cores of a busy machine, so its processor time was measured.

| token | mean, µs a request | range of 20 runs |
|---|---|---|
| anonymous | 58.9 | 53 to 64 |
| a user's | 58.7 | 50 to 66 |

The difference is within the noise, against a target of 5%. Writes were not timed, and nor was the catch-up benchmark.

## A replica of 0.4.0 that comes late

We first assumed that such a replica would simply refuse blocks that it could not read. It did, and then asked again at once: a tester saw a depot serve it twelve snapshots a second, with nothing saying why. It is now treated as an outdated peer once the store has a user. Refusing it at feature level 3 would have been simpler, but would also shut a spare train out of a fleet that never uses users. The price is one seek in the store on the loop, for each link of version 7.

## A stolen train

The API refuses changes at trains, but a thief speaks the link protocol. There were five ways in, and each has one small hook in `sync`:

| way in | hook | test |
|---|---|---|
| its own stream, or a map or parcel that it signs | `WriteCheck` counts a change to users as unsigned unless a depot's map covers it | `StolenTrainTest`, `StolenKeyTest` |
| a snapshot of its own writes | `Confinement` refuses any new row of `_users` | `StolenKeyTest` |
| the writes that follow a snapshot | the same two checks | none of its own |
| a made-up branch of a depot's clock, which the depot would copy under its own name | `ForkCopies` leaves out changes to users | `ReusedTagsTest` |
| `accept-loss --force` on an honest train, whose copies every depot would refuse | `ParcelRescue` leaves such parcels parked | none of its own |

The writes after a snapshot are not decoded when they are checked, and decoding a thief's blocks on the loop would let it stall a depot. So a block that changes users lists those tags in its header, and fails to decode if the header lied.

**What remains.** A depot's signed map proves that tags exist, and not what they contain. A thief who finds a depot that has lacked some write for three seconds can give it a change to users under that tag. Two cures were considered, and neither was built:

- Depots could refuse all changes to users from trains. Then one new token would stop every train from carrying writes to a depot that is cut off, and the refill of an only depot would always need `--trust`.
- A depot could sign the contents of each change. That adds about 700 bytes to the write, needs a rule for a replaced authority, and must also be checked in snapshots' rows. This is the better cure.
