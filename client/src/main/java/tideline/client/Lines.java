package tideline.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeoutException;
import tideline.client.TidelineException.NoAnswer;

/**
 * A streamed answer, line by line. The JDK's own line stream would block for ever on a link that has gone silent; this
 * one gives up. One thread reads, and any may close.
 */
final class Lines implements Flow.Subscriber<String>, AutoCloseable {
    private static final int READ_AHEAD_LINES = 64;

    private sealed interface Arrival {}

    private record Line(String text) implements Arrival {}

    private record End() implements Arrival {}

    private record Cut(Throwable cause) implements Arrival {}

    private final Endpoint endpoint;
    private final BlockingQueue<Arrival> arrivals = new LinkedBlockingQueue<>();
    private final CompletableFuture<Flow.Subscription> subscription = new CompletableFuture<>();
    private long linesRead;

    Lines(Endpoint endpoint) {
        this.endpoint = endpoint;
    }

    /** Empty at the proper end of the answer; one that is cut short throws. */
    Optional<String> next() {
        return switch (take()) {
            case Line(var text) -> {
                if (++linesRead % (READ_AHEAD_LINES / 2) == 0) {
                    subscription.join().request(READ_AHEAD_LINES / 2);
                }
                yield Optional.of(text);
            }
            case End _ -> Optional.empty();
            case Cut(var cause) -> throw new NoAnswer(endpoint, cause);
        };
    }

    private Arrival take() {
        try {
            Arrival arrival = arrivals.poll(Http.PATIENCE.toMillis(), MILLISECONDS);
            return arrival != null ? arrival : new Cut(new TimeoutException("it went silent"));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return new Cut(e);
        }
    }

    @Override
    public void close() {
        var _ = subscription.thenAccept(Flow.Subscription::cancel);
        arrivals.add(new End());
    }

    @Override
    public void onSubscribe(Flow.Subscription opened) {
        subscription.complete(opened);
        opened.request(READ_AHEAD_LINES);
    }

    @Override
    public void onNext(String line) {
        arrivals.add(new Line(line));
    }

    @Override
    public void onError(Throwable cause) {
        arrivals.add(new Cut(cause));
    }

    @Override
    public void onComplete() {
        arrivals.add(new End());
    }
}
