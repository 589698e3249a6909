# Security, in detail

This is the long form of [the manual's page](../docs/security.md), as it stood during the work on release 0.4.0. It keeps thresholds and rare cases, and is not kept up to date.

| started with | links | clients |
|---|---|---|
| neither flag | loopback only | loopback only, no token |
| `--tls DIR` | mutual TLS 1.3, anywhere | beyond loopback only with `--tokens FILE` |
| `--tls DIR --http-tls` | the same | the same, by HTTPS |
| `--tls DIR --http-cert FILE` | the same | the same, by HTTPS with that certificate |
| `--insecure` | plain, anywhere | no token, anywhere |

A replica refuses to start in any other combination that would leave a port open.

## Links

    bin/tideline certs init   --dir certs
    bin/tideline certs issue  --dir certs depot-1 train-17     # any number of names
    bin/tideline certs issue  --dir certs --role depot york    # a depot whose name does not begin with "depot"
    bin/tideline serve --name train-17 --tls certs/train-17 ...

TLS is BoringSSL's on x86-64 Linux with glibc, and the JDK's elsewhere.

Give each replica its own folder, and keep `certs/ca.key` off all of them. The certificate's common name is the replica's
name, and the alternative name `tideline:depot` or `tideline:train` states its role. A replica does not start with a certificate for another name or role, and a peer that claims another is refused. The
address that was dialled is not checked, since it may be a proxy. No frame is sent or read before the peer's certificate
has passed. One authority is one fleet, unless `--fleet` names differ: a replica goes by its own flag, and takes no name from a peer. Without TLS, replicas of two fleets still refuse each other once both have data, or if their `--fleet` differs.
The exception, if there is no `--fleet`: a depot with the same `--name`, `--listen` and `--peer`s as a known one cannot be
told from that depot after a wipe, and is let in. So is one that answers to a known name at the address where that depot did.
Name any two fleets that are made from the same configuration files.

A replica looks at its folder and its token file every second. Files that do not fit together, as in the middle of a copy,
are reported in the log, the status and the metrics, and the last good set stays in force. So none of these needs a restart:

| to | do |
|---|---|
| revoke a stolen train | `certs revoke --dir certs train-17`, then copy `certs/revoked.pem` into one depot's folder. The [runbook](../docs/runbook.md) has all the steps. |
| rotate a key, or replace that train | `certs issue` again, and copy the folder over. It keeps the role, hosts and validity unless you give others. `tideline_certificate_expiry_seconds` says when it is due. |
| replace the authority | Append the new `ca.pem` and `revoked.pem` to the old ones everywhere, then give each replica its new key and certificate, then remove the old authority. That revokes nobody, so first revoke any thief. |

### Revocation

A revocation that reaches only some depots is worth little, since a train fails over to the others. So replicas pass revocation lists on over every
link, trains included. The lists are signed by the authority, and a replica ignores any that is not, so a stolen key can revoke nobody.

A replica refuses every certificate that is in *any* list that it has ever accepted, and saves those lists as `revoked.pem` in its data folder.
A name's certificates share the upper half of their serial numbers until it is revoked, and a replica refuses them together, so a restored authority also reaches keys that were rotated since its backup.
An older list therefore changes nothing, whether a peer sends it or someone copies it in, and no clock or counter has to be right for that to hold.

A certificate is judged during the TLS handshake, so a peer that fails is sent an alert and no frame. Its status and log then say that its certificate is
revoked, out of date, or from an unknown authority. Open links are checked again every second, and end once the peer's certificate is revoked or expires, or its authority has left `ca.pem`.

### What a stolen train can do

A thief has a good certificate until you revoke it. It can read every record, and write or delete any record under the train's own name. It cannot pass for a depot, write under another name, or use another writer's tags.
A replica takes a write from a train only in these cases, and otherwise the train's stream waits:

| the write is | what proves it |
|---|---|
| the train's own, and the receiver is a depot | The link's certificate. A depot takes at most 64 concurrent clocks from one train. |
| a neighbour's, and has yet to reach two depots | The writer's signature on its parcel, which covers the contents. |
| one that a depot has held | That depot's signature on a map that names the write. It counts only if the receiver's usual sources have not brought the write within three seconds. |

A depot takes a train's snapshot only if every depot is in reach, and none can supply some writes that a depot has signed for. Revocation and expiry end links but never void a signature, because trains carry the last writes of a depot that has died.

These checks begin at *feature level* 1. A new fleet starts there. An upgraded fleet gets there by itself, once every member that is not retired runs this release and every depot's certificate states its role.
Until then a stolen train can forge anything, and `tideline fleet` says whom the level is waiting for. Without TLS nothing is signed or checked.

### Neighbours

Without `--neighbour`, a train links only with depots, which are the first to hear of a revocation. A train in a tunnel or a remote yard may not have heard. A stolen train could read all that such a [neighbour](../docs/neighbours.md) holds,
and hand it writes to deliver. That is why neighbours are off unless asked for. They pass revocation lists to each other, so the exposure ends when any train of the group reaches a depot.

A neighbour is never treated as a depot, so it cannot make a train `current`. Only a train that lists no depot takes a neighbour's snapshot. Without TLS, two trains link only once a depot has let each into the fleet, or if both were given the same `--fleet`.

`--neighbour auto` announces the train's address, its port and the `--fleet` name to the local network, unsigned. An announcement only says whom to dial. A stranger can
therefore waste a train's dialling, or crowd real neighbours out of its list of 64, but cannot link.

## Clients

The token file has a line for each secret, of at least 16 characters (`openssl rand -hex 24`). Clients send
`Authorization: Bearer SECRET`.

    # read: every GET, /metrics included. write: also changes to records. admin: also backups, indexes, and giving up or importing salvaged writes.
    read   3f9c...
    write  a71e...
    admin  09bd...

`/health`, `/openapi.json` and the page's own files hold no records, and need no
token. Without `--http-tls`, tokens cross the network in the clear. For HTTPS, clients trust `ca.pem`; a certificate is good
for the replica's name, for loopback, and for each `--host` that it was issued with.

Browsers do not trust the fleet's authority. For them, give `--http-cert fullchain.pem --http-key privkey.pem`, with a certificate from an authority that they do trust. The key may be RSA or ECDSA, and must have no passphrase.
The replica picks up renewed files within seconds. Links still use the fleet's certificates. A command that reads the replica's config file accepts only the certificate that the file names.

**Without tokens**, any web page that is open on the same machine could call the replica. So a request is refused with 403 if its `Origin` is another site that `--allow-origin` does not name.
A site could still point its own DNS name at the replica, and pass for the replica's own page (*DNS rebinding*). So the request's `Host` must also be
a name that no stranger controls:

- an IP address, `localhost`, the name given to `--http`, or the machine's own host name;
- a name given with `--allow-host NAME`, for an alias or a proxy;
- with `--insecure`, which trusts the local network anyway, any name that public DNS cannot have: one without dots, or under `.local`, `.internal` or `.home.arpa`.

A replica with tokens answers to any name, since another site's page has no token.

**Tickets** (`POST /v1/tickets`) keep tokens out of URLs. One is good for 60 s, on that replica, and only for opening event streams. Whoever reads one from
a log within that minute can follow the feed. A restart or any change to the token file voids them all.

## What a bad peer or client can cost

| it tries | bound | then |
|---|---|---|
| connecting to the peer port and saying nothing | 15 s, and 1,024 such | the oldest is closed |
| a TLS handshake in tiny records, on either port | 64 records | closed |
| a huge frame | 10 KiB for the first, 40 MiB for blocks and chunks, and 8 MiB for the rest | closed |
| many unfinished frames, or uploads that cannot be logged | [one share of the heap](../docs/limits.md) for all links | frames go to files, and streams are ended |
| many links under one name | 6 | the oldest is closed |
| bad bytes or a decompression bomb in a frame | checked before it is logged, 32 MB at a time, and only while its link lasts | closed |
| making up reports on the fleet | only as a depot; 512 reports, of 10,000 replicas each and 150,000 in all | a train is closed; the oldest reports are dropped; real ones are fetched afresh when it is revoked |
| retiring others, as a depot | 10,000 names | they are taken back when it is revoked |
| messages that are short and costly | 10 ms of the protocol's thread at a time, or one message | other work has its turn |
| a stamp that leaves no higher one | the highest quarter of stamps can be reached only one write at a time | closed |
| blocks that name far more clocks than they have bytes for | five bytes a clock | closed |
| making up writers or clocks | at feature level 1, no writer but itself, and 64 concurrent clocks | its stream waits |
| made-up ancestry, in answer to a question | 20,000 clocks, kept only while the link lasts | the rest is ignored |
| claiming ticks that a replica never sent | none: a machine that was reverted hears the same | that replica [compares the writes](../docs/protocol.md), and writes them again if they differ |
| a delete that replaces ticks which a replica has yet to use | none: earlier releases pass it on | that replica opens a new clock once it has the delete |
| never reading its link | 80 MiB queued | closed |
| holding HTTP connections open | 4,096 | the idlest are closed; if all are busy, newcomers wait |
| a slow or long head | 20 s, 16 KiB, 100 headers | closed; 414 or 431 |
| a body without a token | never held in memory | 401 |
| many large bodies | 16 MB of them, with the default heap; the first 16 KiB of each is exempt | they wait |
| a slow body | 2 minutes, or 3 s while it keeps others waiting | 408 |
| many scans, exports or large records | 64 being sent at once | they wait |
| not reading its answer | 60 s, or 3 s while it keeps others waiting | closed |
| many reads, feeds or large queries | see [limits](../docs/limits.md) | 4xx or 503 |

Jazzer targets cover the HTTP decoder, JSON bodies and link framing here, and blocks, protocol messages and snapshots in
their own modules. The tests run their seeds; to search, run one with `JAZZER_FUZZ=1 mvn test -pl server -am -Dtest=HttpFuzzTest
-Dsurefire.failIfNoSpecifiedTests=false`.

## Limits

- A depot is trusted wholly, so a stolen depot can forge anything. Revoking a train does not take back what it wrote or read.
- Every replica's certificate is good for 127.0.0.1. The commands and the Java client refuse one that is in the `revoked.pem` beside their `ca.pem`, and with `http-tls` a token from `--config` goes only to that file's replica. Other clients must check this themselves. Without TLS a token goes to whoever holds the port.
- A signed map says that writes exist, and not what they are. So a thief can give other contents under those tags to a depot that is cut off, or to a train that follows it as a neighbour. The real writes stay on the depots that had them, and the scrub reports the difference. If every depot has lost some writes, a thief's snapshot is believed like any train's.
- A depot on a new disk has forgotten the feature level. Until it links with another member, it takes a stolen certificate that states no role for a depot's.
- A thief's delete can remove what an offline train later saves in that record, until that train has heard of the delete.
- A thief can give two depots different writes under one of its own tags, which only the scrub notices, or [different parents for one of its own clocks](../docs/protocol.md).
- Nothing limits how much a thief writes, and each clock that it opens takes about 80 bytes of every replica's memory for good.
- A revocation holds only where it has arrived. A depot that is cut off, or that has lost its disk and has an old list in its folder, lets a
  revoked train in until it has linked with a replica that knows better.
- Nothing is encrypted on disk. Use an encrypted file system on trains.
- Certificates are checked against the wall clock. They are backdated 30 days, and last two years unless `--days` says
  otherwise; a replica whose clock is further out than that cannot link until the clock is set.
- Tokens are not tied to collections, and are not spread over the links.

## Release 0.5.0

These passages were shortened or left out when [the manual's page](../docs/security.md) was rewritten for release 0.5.0. They keep its thresholds and rare cases, and they supersede the sections above.

### Links

To replace the authority, first revoke any stolen keys. Append the new `ca.pem` and `revoked.pem` to the old files everywhere, give each replica its new certificate, and then remove the old authority. A train that carries a neighbour's writes has them signed again when it next links with that neighbour. Its proofs of other writes are renewed within ten seconds at a depot, once the old authority is gone.

#### Revocation

A revoked train would simply move to a depot that had not heard. So replicas pass revocation lists over every link, and accept only lists that the authority has signed. A replica refuses every certificate in any list that it has ever accepted, so an older list cannot undo a revocation. It keeps the lists on a full disk, in its backups, and while their authority is missing from its `tls` folder. The status counts a revocation once it is on disk. An open link ends within a second when its certificate is revoked or expires.

Revoking a name covers all its keys so far, even if you use a restored backup of the authority. If the backup does not know the name, run `certs issue` for it first. If the backup is older than the last revocation, replace the authority.

#### What a stolen train can do

| the write | its proof |
|---|---|
| the train's own, sent to a depot | The link's certificate. A depot takes at most 64 concurrent clocks from one train. |
| one that a depot has held | That depot's signature on a map that includes the write's tag. It counts only if the receiver's usual sources have not brought the write within three seconds. At a depot, every other depot must also have been in reach for 20 s without bringing it, or be retired. |

A change to [users, roles](../docs/users.md) or [rules](../docs/rules.md) needs the last of these proofs, whoever's tag it has, so a thief cannot make an admin with its own key.

A train must also prove that the values which its own writes replace have been written, or a thief could delete what an offline train has yet to save. Its write is held back until the receiver holds those values, or has seen a signature for them.

A snapshot could erase any record, so a depot takes one from a train only as a last resort. Every depot must be in reach, and none of them able to supply the missing writes, unless an operator is running `accept-loss`. What the snapshot may then change depends on its proof:

- If a depot has signed for some of the missing writes, the snapshot is installed like any other.
- Otherwise it may add only the train's own writes. A value that it leaves out stays, and it cannot remove a value that the depot has yet to receive.

A signature stays valid when its depot is revoked, because trains may carry the last writes of a depot that has died.

These checks need TLS.

#### Writes that wait for a signature

An honest train can lack a proof too, for example if it has lost its `outbox/`. After 15 seconds on one link, the receiver logs `offers writes that nobody has signed for`, and both ends list the wait in `waiting_for` with the reason `signature`. The wait ends by itself if another replica brings the writes.

If the train has the only copies, run `tideline accept-loss --trust TRAIN` on the receiver. That turns off all these checks for the train, so name only a train that you know was not stolen. The waiver is for the certificate that last offered such writes, and another key of the same name does not inherit it. It ends when the receiver has all that the train had announced, when that certificate is revoked, or when the receiver restarts.

### What a bad peer or client can cost

Every request and frame has a bound, and bad input ends only its own connection. [Limits](../docs/limits.md) has the bounds on requests and memory, and [the journal](security-in-detail.md#what-a-bad-peer-or-client-can-cost) lists the rest.

| it tries | the bound |
|---|---|
| silent connections to the peer port | 15 s each, and 1,024 at once |
| a huge frame | 10 KiB for the first, 40 MiB for data, and 8 MiB for the rest |
| idle HTTP connections | 4,096, after which the idlest are closed |
| slow HTTP headers, bodies or reading | 20 s, 2 minutes and 60 s, or less while others wait |

### Limits

- A stolen depot can forge anything.
- A signed map proves that writes exist, and not what they contain. So a thief can give false contents, which may be a change to users, to a neighbour that follows it, or to a depot if no depot has those writes any more, or if they are still with a distant depot while a depot in between is catching up. The scrub reports the difference.
- A thief can claim that an operator ran `accept-loss` on its train. Its neighbours then show a write that it carries ahead of the writes that it followed, and pass it on to their own neighbours. Depots do not.
- A thief can answer a roll call for a train that lists no depot, and in the roll call of a neighbour. It can also give a false roster to a restoring depot, if no depot has kept the true one.
- A thief can send its own writes as a snapshot, after which that depot's peers need snapshots too.
- A thief's `latest` write with a time in the future hides what an offline train later saves in that record, as an honest train's does if its clock is fast. A `keep` delete can do the same only through a replica that is behind or cut off, or with two stolen keys.
- Every replica's certificate is valid for 127.0.0.1. The commands and the Java client check before each request, and while they read a stream, that it is neither revoked nor expired, but other clients must check `revoked.pem` themselves.
- [Users' rights](../docs/users.md) bind clients, and not machines. A thief has every record, and can name any user in the train's own writes. Those writes can also break a collection's rules, and forge or erase history.
