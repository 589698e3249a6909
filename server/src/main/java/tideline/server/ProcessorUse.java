package tideline.server;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import tideline.sync.host.Processors;

/** The process's own account of its time. RocksDB's threads are not Java's, so the clients' share is taken from the whole. */
final class ProcessorUse implements Processors {
    /** Sockets, the carriers of the requests' virtual threads, and long reads. */
    private static final Pattern CLIENTS_THREADS = Pattern.compile("(http|ForkJoinPool|read).*");

    private Map<Long, Long> nanosByThread = Map.of();
    private long clientsNanos;

    @Override
    public int count() {
        return Runtime.getRuntime().availableProcessors();
    }

    @Override
    public long usedMillis() {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        Map<Long, Long> before = nanosByThread;
        nanosByThread = new HashMap<>();
        for (ThreadInfo thread : threads.getThreadInfo(threads.getAllThreadIds())) {
            if (thread != null
                    && CLIENTS_THREADS.matcher(thread.getThreadName()).matches()) {
                long nanos = threads.getThreadCpuTime(thread.getThreadId());
                clientsNanos += Math.max(0, nanos - before.getOrDefault(thread.getThreadId(), 0L));
                nanosByThread.put(thread.getThreadId(), nanos);
            }
        }
        Duration all = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
        return all.minusNanos(clientsNanos).toMillis();
    }
}
