# N950. A token goes in the clear despite `--ca`

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

`tideline status --url depot-1:7400 --ca ca.pem` sent its bearer token over plain HTTP, and then said only that the server had failed to respond. A mirror sent it again twice a second.

## Cause

`Endpoint.at` takes a bare address for plain HTTP, and `trusting` kept an authority that plain HTTP never uses. The Java client had the same fault as the commands.

## Mend

An `Endpoint` can no longer have both plain HTTP and a certificate to trust: its constructor refuses that. `trusting` and `pinning` switch to HTTPS, since by then they cannot tell a bare address from one with `http://`. A command can tell, so it takes a bare address for HTTPS, and refuses `http://` beside an authority, whether that came from a flag, a variable or the config file. The TypeScript client takes only whole URLs, and has no such option.

The cost is that a shell with `TIDELINE_CA` set must unset it to reach a plain replica. Ignoring the variable for `http://` addresses was rejected, because that is the leak again after one mistyped letter.

Tests: `ReplicaOptionsTest.anAuthorityMeansHttps` and `plainHttpIsRefusedBesideAnAuthority`.
