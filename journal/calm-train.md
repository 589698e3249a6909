# What a connected train costs

## The problem

In [the storm of 2,400](fleet-with-scopes.md) the slowest returns were on machines that had run out of cores. A machine's eleven connected trains cost more than its five returning ones. A calm train took 0.12 core, against a target of 0.07.

## How we measured

We ran a variant of `bench steady`, which was not committed. It had several real trains on one depot, each with its own build or flags, so that all met the same machine at the same time. They had the storm's flags, TLS, a million assets and 30,000 writes a second from 2,400 writers. Each also had the rig's mean client: six writes a second, a scan each second, and a scan and a status every five.
The times are the kernel's for each thread, and the profiles are async-profiler's, with native and kernel frames. **The machine had a load of 50 to 200 on its 32 cores,** so compare only figures of one row.

## Each change by itself

| change | thousandths of a core | before | after |
|---|---|---|---|
| The scrub verifies the checksums of the store's files, and unpacks no record. | the store's scrub | 9.3 | 0.7 |
| After a batch of 4,000 writes, a depot's broadcast rests for 400 ms in place of 200. | the whole train | 140 | 123 |
| The sizes of unflushed runs are added up as they come. | while runs are spilled | 4 to 6 | too little to show in the profile |
