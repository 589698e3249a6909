# Grants in the protocol

A grant is the widest scope that a certificate allows. Its holder must get no key or value from outside it, and must not be able to write outside it.

## One gate

A depot refuses a handshake whose scope is wider than the grant. Slices, snapshots and comparisons are made for the link's scope, so they need no check of their own.
That alone would be undone by the next new message. So every message passes `GrantGate` as it is sent, and a kind that the gate does not list ends the link. Kinds that can carry records are opened and checked, apart from slices and snapshots.

A holder gets no parcels, so it sees a write only once that has settled. Its slices use no dictionary, since a dictionary is made from every record's words. It stores the index definitions of its own collections only.

`GrantLeakTest` searches every message for a word that lies outside the grant. A search of compressed bytes would find nothing whatever was sent, so it unpacks them too. A second train without a grant shows that the search does find the word in slices, snapshots and parcels. That test has the simulator's store. `ScopedStoreTest` checks the pages of the real one.

A holder still learns these:

- The writers' names and rates, the roster, and hashes of some writes.
- Whether a guessed record has a given tag, if it probes as a reverted machine does.
- The bytes of a file whose whole reference it knows. Checking that a granted record refers to the file would not help, since an altered holder could write such a record. An unaltered one refuses that write from every token. A depot names no file to a holder but those that the holder has offered. So with a holder in the fleet, a search for a reclaimed file ends in doubt, where it would otherwise end in "gone".

## Users

The users within a grant are chosen by their rights, and no range of keys can say that.

| option | why not |
|---|---|
| Filter the users' writes in slices and snapshots. | A user whose rights grow must vanish, which takes a write that nobody made. Comparisons would differ. |
| Give the holder a range for each such user. | There can be 25,000, and each new user would be a widening. |
| **Send a list beside the store.** | This is what we built. The whole list is sent again when one of its users changes. |

The holder saves the list, so tokens work in a tunnel. A list names the changes that it takes account of. A depot that lacks some of those cannot replace it: the holder then keeps only the users who are in both lists. So a stale depot cannot bring back a removed user.
The list is not part of the holder's map, so a depot [sends it ahead of the writes](wrong-answers.md#a-removed-user-at-a-grants-holder).

## Uploads, and a grant that is narrowed

A depot declines a parcel with a write outside the sender's grant. A holder's seal on a block counts only within its grant, so no other train can carry such a write for it.

An honest holder makes such a parcel if its grant is narrowed while it has unsent writes. Its later writes follow the forbidden one, so they could never be admitted either.

| option | why not |
|---|---|
| Put a write that changes nothing under the forbidden tag. | It is by far the simplest. But a depot that is cut off may have taken the original, and one tag would then name two writes. |
| Reissue in place, and hide the old tags from every map that leaves the replica. | Needs, parents, roll calls and polls would each need a special case. |
| **Reissue at a restart, with an empty log and store.** | This is what we built. It costs one more fetch of the scope. |

When a linked depot has confirmed nothing for five seconds, the holder looks for a forbidden write in its outbox. It saves its decision, and gives up its store as after damage. The next start copies the permitted writes to new clocks, keeps the others in `outbox/outside-grant-*`, and lowers the shown map. Its chance is saved with the decision, so a crash makes the same copies again.

The design had the depot take custody of the forbidden parcel without admitting it. We tried letting it park the later parcels, and they stayed parked for ever, which holds up roll calls and handovers. So a depot now takes nothing more on that link until the parcel is dealt with. The forbidden writes then have one copy, on the holder's disk.
