package tideline.server.api.records;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import tideline.sync.commit.IdempotencyRecord;
import tideline.sync.commit.IdempotencyRecordFile;

/** The latest idempotency records of the {@link IdempotencyRecordFile}, by the hash of their keys. The oldest give way. Thread-safe. */
final class KeptIdempotencyRecords {
    private static final int MAX_BYTES = 4 << 20;
    private static final int BYTES_PER_KEY = 360;
    private static final int BYTES_PER_RUN = 40;

    /** More than it takes here, so that the file, which holds fewer bytes, never has room for fewer keys. */
    private static final int BYTES_PER_CHARACTER = 6;

    /** For so long after the start, requests wait for a read error to pass. A bad sector must not hold them up for good. */
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final IdempotencyRecordFile file;
    private final SequencedMap<IdempotencyRecord, Long> savedNanos = new LinkedHashMap<>();
    private final Map<String, List<IdempotencyRecord>> byKeyHash = new HashMap<>();
    private final long startNanos;

    private int heapBytes;
    private boolean hasForgotten;
    private long keptSinceNanos;
    private long nextProbeNanos;

    /** @param runMillis for how long the replica has been open, which counts although it has taken no request yet */
    KeptIdempotencyRecords(IdempotencyRecordFile file, long runMillis) {
        this(file, nanosAgo(runMillis), nanosAgo(runMillis), Map.of());
    }

    /** After a restart inside the process, on the same disk. */
    KeptIdempotencyRecords(IdempotencyRecordFile file, KeyAges before) {
        this(file, before.keptSinceNanos(), System.nanoTime(), before.savedNanos());
    }

    private KeptIdempotencyRecords(
            IdempotencyRecordFile file, long sinceNanos, long openedNanos, Map<IdempotencyRecord, Long> knownNanos) {
        this.file = file;
        startNanos = System.nanoTime();
        nextProbeNanos = startNanos;
        keptSinceNanos = sinceNanos;
        List<IdempotencyRecord> kept = file.readKept();
        // The file is in order, so one whose time is unknown is no later than the next.
        long[] nanos = new long[kept.size() + 1];
        nanos[kept.size()] = openedNanos;
        for (int i = kept.size() - 1; i >= 0; i--) {
            nanos[i] = knownNanos.getOrDefault(kept.get(i), nanos[i + 1]);
        }
        for (int i = 0; i < kept.size(); i++) {
            add(kept.get(i), nanos[i]);
        }
    }

    /** @param reachMillis how far back the replica vouches for its keys */
    synchronized KeyAges ages(String diskId, long reachMillis) {
        return new KeyAges(diskId, nanosAgo(reachMillis), Map.copyOf(savedNanos));
    }

    private static long nanosAgo(long millis) {
        return System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(millis);
    }

    /** Idempotency records that the disk has refused are not missing, so this first tries to read them again. */
    List<IdempotencyRecord> under(String keyHash) {
        while (!readRefused() && System.nanoTime() - startNanos < PATIENCE_NANOS) {
            LockSupport.parkNanos(POLL_NANOS);
        }
        return knownUnder(keyHash);
    }

    synchronized List<IdempotencyRecord> knownUnder(String keyHash) {
        return List.copyOf(byKeyHash.getOrDefault(keyHash, List.of()));
    }

    /** How far back no idempotency record of this process is missing. */
    synchronized long reachMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - keptSinceNanos);
    }

    /** See {@link KeyMark#newest}. */
    synchronized String newest() {
        return savedNanos.isEmpty() ? "" : nameOf(savedNanos.lastEntry().getKey());
    }

    /** Whether none is missing of those that came after one which was the {@link #newest}. */
    synchronized boolean hasAllAfter(String newest) {
        if (file.hasUnread()) {
            return false;
        }
        // The file drops none before it has enough to fill this.
        return newest.isEmpty()
                ? !hasForgotten && heapBytes < MAX_BYTES / 2
                : byKeyHash.getOrDefault(RequestIdentity.keyHashIn(newest), List.of()).stream()
                        .anyMatch(kept -> nameOf(kept).equals(newest));
    }

    private static String nameOf(IdempotencyRecord idempotencyRecord) {
        return RequestIdentity.keyHashIn(idempotencyRecord.key()) + "-"
                + idempotencyRecord.lastTag().tick();
    }

    void add(IdempotencyRecord idempotencyRecord) {
        add(idempotencyRecord, System.nanoTime());
    }

    private synchronized void add(IdempotencyRecord idempotencyRecord, long nanos) {
        if (savedNanos.putLast(idempotencyRecord, nanos) == null) {
            byKeyHash
                    .computeIfAbsent(RequestIdentity.keyHashIn(idempotencyRecord.key()), _ -> new ArrayList<>(1))
                    .add(idempotencyRecord);
            heapBytes += heapBytesOf(idempotencyRecord);
        }
        while (heapBytes > MAX_BYTES) {
            forgetOldest();
        }
    }

    /** Returns whether none is left. */
    private synchronized boolean readRefused() {
        long beganNanos = System.nanoTime();
        if (file.hasUnread() && beganNanos - nextProbeNanos >= 0) {
            if (file.canReadMore()) {
                file.readKept().forEach(this::add);
            }
            // A disk may take seconds over a bad sector. Each whole second earns it ten of rest.
            long tookSeconds = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - beganNanos);
            nextProbeNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(10 * tookSeconds);
        }
        return !file.hasUnread();
    }

    private void forgetOldest() {
        Map.Entry<IdempotencyRecord, Long> oldest = savedNanos.pollFirstEntry();
        keptSinceNanos = Math.max(keptSinceNanos, oldest.getValue());
        hasForgotten = true;
        heapBytes -= heapBytesOf(oldest.getKey());
        byKeyHash.computeIfPresent(RequestIdentity.keyHashIn(oldest.getKey().key()), (_, idempotencyRecords) -> {
            idempotencyRecords.remove(oldest.getKey());
            return idempotencyRecords.isEmpty() ? null : idempotencyRecords;
        });
    }

    private static int heapBytesOf(IdempotencyRecord idempotencyRecord) {
        return BYTES_PER_KEY
                + BYTES_PER_RUN * idempotencyRecord.runs().size()
                + BYTES_PER_CHARACTER
                        * RequestIdentity.entriesIn(idempotencyRecord.key())
                                .text()
                                .length();
    }
}
