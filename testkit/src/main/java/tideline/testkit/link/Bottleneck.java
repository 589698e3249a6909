package tideline.testkit.link;

/** A link that several {@link LinkProxy proxies} share, such as a depot's or a yard's. Thread-safe. */
public final class Bottleneck {
    final Transmitter outward = new Transmitter();
    final Transmitter inward = new Transmitter();

    /** In each direction, or 0 for no cap. */
    public void setRate(double megabitsPerSecond) {
        setRates(megabitsPerSecond, megabitsPerSecond);
    }

    /** In Mbit/s, towards those who stand behind the bottleneck and away from them. */
    public void setRates(double inwardMegabits, double outwardMegabits) {
        inward.shape(new LinkShape(inwardMegabits, 0));
        outward.shape(new LinkShape(outwardMegabits, 0));
    }
}
