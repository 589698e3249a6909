# YCSB

    bin/tideline ycsb --records 250000 --operations 400000

starts a depot and two trains, and runs YCSB 0.17's own client against one train while the other two replicas follow it. Records are
ten fields of 100 bytes. Each of 32 threads makes one HTTP request at a time. Writes are fsynced before they are answered and merge by
`keep`; links have no TLS. YCSB checks the value of every read (not of scans), and at the end all three digests must agree.

## Results

One run, at 619d155. **These are a floor, not the system's limit:** the three replicas and the client together were confined to six
cores, which other work was also using (load average 41 to 181 on 32 cores), and each workload includes its client JVM's warm-up.

| workload | mix | operations a second | read or scan, ms (median / p99) | write, ms (median / p99) |
|---|---|---|---|---|
| load | inserts | 3,205 | | 7.4 / 41 |
| A | half reads, half updates | 4,965 | 1.3 / 12 | 8.9 / 33 |
| B | 95% reads, 5% updates | 9,926 | 2.2 / 11 | 8.6 / 31 |
| C | reads | 10,189 | 2.2 / 14 | |
| D | 95% reads of the newest, 5% inserts | 11,222 | 1.7 / 11 | 7.0 / 31 |
| E | 95% scans of up to 100, 5% inserts | 642 | 33 / 255 | 29 / 198 |
| F | half reads, half read-modify-write | 6,201 | 1.3 / 8.3 | 6.7 / 27 for the pair |

No operation failed, and the far train showed a last write 0.23 s after the workloads ended. E ran 40,000 operations.
F's read and write are not atomic: Tideline has no compare-and-set, which a replica that is cut off could not honour.
YCSB never cuts a link, so it says nothing of catch-up; [BENCHMARKS.md](../BENCHMARKS.md) does.

## Against your own fleet

    java -cp 'lab/target/lib/*:cli/target/lib/*' site.ycsb.Client -load -threads 32 \
        -db tideline.lab.ycsb.TidelineBinding -p workload=site.ycsb.workloads.CoreWorkload -p recordcount=100000 \
        -p tideline.urls=train-1:7400,train-2:7400

Use JDK 25. Threads take turns through the addresses. `tideline.token` sets a token, and `tideline.merge=latest` the other merge rule.
With several addresses, a read may miss a record that has only just been inserted on another replica.
