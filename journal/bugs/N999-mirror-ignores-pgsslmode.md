# N999. The mirror ignores `PGSSLMODE`

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

With `PGSSLMODE=verify-full` and a wrong authority, it connected and sent its password. This is the mirror's part of N950.

## Cause

It read `PGPASSWORD`, so operators would expect libpq's other variables, but the JDBC driver reads none.

## Mend

`PostgresAddress` gives the driver each variable that it has a property for, and refuses to start beside any other that begins with `PGSSL` or `PGREQUIRE`. As in libpq, `require` with an authority checks the certificate. `PostgresMirrorIT.aDemandForTlsIsNeverIgnored` shows both ends against a server without TLS. No test has a server with it.
