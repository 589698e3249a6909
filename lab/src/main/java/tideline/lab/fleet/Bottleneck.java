package tideline.lab.fleet;

/** A link that several {@link LinkProxy proxies} share, such as a depot's or a yard's. Thread-safe. */
public final class Bottleneck {
    final Transmitter outward = new Transmitter();
    final Transmitter inward = new Transmitter();

    /** In each direction, or 0 for no cap. */
    public void setRate(double megabitsPerSecond) {
        outward.shape(new LinkShape(megabitsPerSecond, 0));
        inward.shape(new LinkShape(megabitsPerSecond, 0));
    }
}
