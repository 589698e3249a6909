# Letting web pages in

**Problem.** Tried as a new user would, no web page could call the API. Other origins were refused, `EventSource` had no way to send a token,
and a client generated from our OpenAPI file rejected every record.

## A credential for `EventSource`

It can send no header, so the choice is between the URL and a cookie.

| option | why not, or why |
|---|---|
| The token in the URL | Proxies and histories keep URLs, and tokens last for years. |
| A cookie set by the replica | The page is on another site, and browsers block such cookies more each year. It would also be sent with forged requests. |
| A single-use ticket | `EventSource` reconnects with the same URL, so every blip would be fatal. The replica would also have to remember each one. |
| A ticket signed with the token itself | It would work on any replica and across restarts, but a logged ticket would let anybody test guesses at the token, offline. |
| A 60-second ticket, signed with a key that lives only in memory | Chosen. Nothing is stored, and a change to the token file voids them all. |

A page that has to get a new ticket makes a new `EventSource`, which cannot be given a `Last-Event-ID`. So `from` now also takes an event's id.

## Six connections

Tried as a new user would, six live queries blocked every write, in one tab or in six, while the crews' page said "Up to date". A browser allows six HTTP/1.1 connections
to a host, and a stream keeps one. We built only the last of these options, and argued against the others without measuring them.

| option | why not, or why |
|---|---|
| HTTP/2 | Browsers speak it only over TLS, and a train's replica often has none. |
| All of a tab's streams on one connection | The sixth tab blocks writes. |
| One connection for all tabs, through a shared worker or Web Locks | Locks need a secure context. Either needs a protocol for subscribing, in every client, and pages from several origins still add up. |
| Short conditional polls | A poll is only as short as its query, so six scans block a write. Each would also run again while nothing has changed, and the feed would need a second form. |
| A WebSocket with a protocol of its own | A second set of limits, token checks and rules for slow readers would have to be kept in step with the first. |
| The same answer, carried by a WebSocket | Chosen. One Netty handler turns the response into frames, and nothing above it knows. |

Three things follow from what browsers do. They apply no CORS to a WebSocket, so the replica checks `Origin` itself. They hide a failed handshake's status, so a refusal is
sent after a handshake that succeeds. And a page cannot make the sender wait, so the client closes a socket that has 16 MB unread, and resumes from its last event.

Messages are cut anywhere, and not at events. A page hears of a message only when it is whole, so a large event on a slow link would look like silence, and be asked for again for ever.

`TabsIT` opens the crews' page in ten tabs of Chromium with twenty live queries, and the client's own tests add ten feeds and a crash. Both run with and without TLS.
With `EventSource` put back, `TabsIT` stalls until its patience ends. The status page holds no stream, and needed no change.

## The TypeScript client

It reads the bytes of an event stream itself. That lets it notice a dead connection, which `EventSource` cannot: it hides the replica's
keep-alive comments. The parser is our own 20 lines, since the current release of the usual library needs Node 22.

Every write goes as a batch of one. `fetch` tidies `.` and `..` out of a path even when they are percent-encoded, and both are legal ids.

## Generated clients

A file can be valid, and match every answer, and still give clients that fail. Each of these showed only with a client from openapi-generator 7.16.

| the file said | what happened | it now says |
|---|---|---|
| A sort is a list of maps of an enum. | TypeScript did not compile. Naming the enum mended that, and Python then failed to send it. | The direction is a string with a pattern. |
| A batch is NDJSON, or else an array. | Generators take the first, so a batch was one line. | The array comes first. |
| An export has a record's schema, and a backup is a string. | Python could read neither. | Both are binary. |
| An object's type is `["object", "null"]`. | Python refused the status. | It is `anyOf` the object and null. |
| `Merge` has a default. | Python put `keep` on every line, which overrides a batch's `merge=latest`. | The description gives the default. |

`examples/generated/run` repeats the check. It is not in the suite, because it needs Python's packages.

## The same value from two writers

Two crews who both set `severity` to 3 were shown a conflict to resolve. The tempting fix is to leave the twin out of `conflicts`. But exports may not change
between releases, and the hidden value would not be gone: the next write replaces only the value that was shown, so the twin would reappear as a real conflict
that no client had been told of. Letting a write replace equal values too would change the merge rule that applications are written against.
So the API is as it was, and the status page, the command line and the client's `choices` pass over twins. The twin does still surface after a later edit,
unless that edit names it.
