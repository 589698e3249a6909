package tideline.server.api.records;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import tideline.sync.commit.Receipt;
import tideline.sync.commit.ReceiptFile;

/** The latest receipts of the {@link ReceiptFile}, by the hash of their keys. The oldest give way. Thread-safe. */
final class KeptReceipts {
    private static final int MAX_BYTES = 4 << 20;
    private static final int BYTES_PER_KEY = 360;
    private static final int BYTES_PER_RUN = 40;

    /** For so long after the start, requests wait for a read error to pass. A bad sector must not hold them up for good. */
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final ReceiptFile file;
    private final SequencedMap<Receipt, Long> savedNanos = new LinkedHashMap<>();
    private final Map<String, List<Receipt>> byKeyHash = new HashMap<>();
    private final long startNanos;

    private int heapBytes;
    private long keptSinceNanos;
    private long nextProbeNanos;

    /** @param runMillis for how long the replica has been open, which counts although it has taken no request yet */
    KeptReceipts(ReceiptFile file, long runMillis) {
        this.file = file;
        startNanos = System.nanoTime();
        nextProbeNanos = startNanos;
        long openedNanos = startNanos - TimeUnit.MILLISECONDS.toNanos(runMillis);
        keptSinceNanos = openedNanos;
        file.readKept().forEach(receipt -> add(receipt, openedNanos));
    }

    /** Receipts that the disk has refused are not missing, so this first tries to read them again. */
    List<Receipt> under(String keyHash) {
        while (!readRefused() && System.nanoTime() - startNanos < PATIENCE_NANOS) {
            LockSupport.parkNanos(POLL_NANOS);
        }
        synchronized (this) {
            return List.copyOf(byKeyHash.getOrDefault(keyHash, List.of()));
        }
    }

    synchronized boolean has(String keyHash) {
        return byKeyHash.containsKey(keyHash);
    }

    /** How far back no receipt of this run is missing. */
    synchronized long reachMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - keptSinceNanos);
    }

    void add(Receipt receipt) {
        add(receipt, System.nanoTime());
    }

    private synchronized void add(Receipt receipt, long nanos) {
        if (savedNanos.putLast(receipt, nanos) == null) {
            byKeyHash
                    .computeIfAbsent(RequestIdentity.keyHashIn(receipt.key()), _ -> new ArrayList<>(1))
                    .add(receipt);
            heapBytes += heapBytesOf(receipt);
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
        Map.Entry<Receipt, Long> oldest = savedNanos.pollFirstEntry();
        keptSinceNanos = oldest.getValue();
        heapBytes -= heapBytesOf(oldest.getKey());
        byKeyHash.computeIfPresent(RequestIdentity.keyHashIn(oldest.getKey().key()), (_, receipts) -> {
            receipts.remove(oldest.getKey());
            return receipts.isEmpty() ? null : receipts;
        });
    }

    private static int heapBytesOf(Receipt receipt) {
        return BYTES_PER_KEY + BYTES_PER_RUN * receipt.runs().size();
    }
}
