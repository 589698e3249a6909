# Verdicts on the checks changed since aee9440a

A model that wrote none of the product's code judged these by reading, and by the runs in [the record of checks](../checks/since-aee9440a.md).

## Left over from before aee9440a

| check | commit | verdict |
|---|---|---|
| `OpenApiIT` tries a user with no ranges, and not the `read` token, where a call's 403 is `BeyondRanges`. | 58ea5008 | It is as strict. None of those 16 calls had a 403 in 0.4.0, and every call that had one is still tried with the `read` token. |
| `SalvagedAuthorTest` tests the printer and the copy apart, and `UsersInAFleetTest` no longer imports a change to users at a depot. | bacc5f68 | They are weaker, and the gap hid a bug. Followed through a real import, a write keeps its user, and a depot's removal of a user holds. But a train refused its own file, which is [N780](../bugs/N780-salvaged-users-stop-a-trains-import.md). That bug's script now covers the whole path on a train. |
| `SignedRelayTest` lost the case of two wiped depots that are refilled within 18 s. | aee9440a | Accepted. The case came with the shorter wait in 7034a53f, demanded only that wait, and went with it. The missed minute that it cured is listed as open, and the patch keeps the case. |
