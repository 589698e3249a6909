package tideline.lab.bench.storm;

import java.time.Duration;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import tideline.server.text.Units;

/** The flags that the storm and the evening share. */
final class ReturnOptions {
    @Option(names = "--trains", description = "How many trains return. One more of each class of link never left.")
    int trains = 39;

    @Option(names = "--depot-mbit", description = "Each depot's one link, in Mbit/s each way.")
    int depotMegabits = 1_000;

    @Option(
            names = "--scale",
            description = "Multiplies --rate, --assets and the rate of every link, so that each transfer takes as long"
                    + " as at full size.")
    double scale;

    @Option(
            names = "--preload",
            description = "Every asset exists from the start. At full size each replica then needs up to 26 GB.")
    boolean preload;

    @Option(
            names = "--scoped",
            description = "Each train holds only the alerts and its own 20 lines of the 400. Implies --shape LINES.")
    boolean scoped;

    @Option(
            names = "--give-up",
            converter = Time.class,
            defaultValue = "15m",
            description = "The run fails if a train is not current this long after its return.")
    Duration giveUp = Duration.ZERO;

    ReturnOptions(double defaultScale) {
        scale = defaultScale;
    }

    void validate() {
        if (trains < 1 || depotMegabits < 1 || !(scale > 0 && scale <= 1)) {
            throw new IllegalArgumentException(
                    "--trains and --depot-mbit must be at least 1, and --scale above 0 and at most 1");
        }
    }

    /** The least time in which a link with this rate at full size carries so many bytes. */
    double secondsToCarry(long bytes, double fullSizeMegabits) {
        return bytes * 8 / (Math.min(fullSizeMegabits, depotMegabits) * scale * 1e6);
    }

    /** Reads a time such as {@code 10m}. */
    static final class Time implements ITypeConverter<Duration> {
        @Override
        public Duration convert(String text) {
            return Units.duration(text);
        }
    }
}
