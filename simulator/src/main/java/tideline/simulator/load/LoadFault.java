package tideline.simulator.load;

import java.util.Locale;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Something that slows some depots down for a while.
 *
 * @param depots {@code all}, one depot's number, or {@code /n} for one depot in n
 */
record LoadFault(Kind kind, String depots, long fromMillis, long toMillis, long amount) {
    enum Kind {
        /** The loop is so many times slower. */
        SLOW,
        /** Each step of the loop takes so many milliseconds more. */
        STEP,
        /** Each commit takes so many milliseconds more. */
        DISK,
        /** Each batch takes the store so many milliseconds more. */
        APPLY,
        /** Each read of the log for a peer, and each check of a peer's blocks, takes so many milliseconds more. */
        READ,
        /** The loop stops for so many milliseconds at random moments, as it does for a collector or a busy host. */
        HICCUP,
        /** The loop stands still. */
        PAUSE,
        /** The loop runs for so many seconds between pauses that end its links. */
        FLAP
    }

    private static final Pattern TEXT = Pattern.compile(
            "(slow|step|disk|apply|read|hiccup|pause|flap):(all|\\d{1,4}|/[1-9]\\d{0,3}):(\\d{1,6}):(\\d{1,6})(?::(\\d{1,6}))?");
    private static final long FLAP_PAUSE_MILLIS = 11_000;
    private static final long BETWEEN_HICCUPS_MILLIS = 15_000;

    /** The first depot with children but the root. */
    private static final int FIRST_OF_A_SHARE = 2;

    static LoadFault parse(String text) {
        Matcher parts = TEXT.matcher(text);
        if (!parts.matches()) {
            throw new IllegalArgumentException("a fault is KIND:DEPOTS:FROM:TO:AMOUNT, such as step:2:5:30:12");
        }
        return new LoadFault(
                Kind.valueOf(parts.group(1).toUpperCase(Locale.ROOT)),
                parts.group(2),
                Long.parseLong(parts.group(3)) * 1_000,
                Long.parseLong(parts.group(4)) * 1_000,
                parts.group(5) == null ? 0 : Long.parseLong(parts.group(5)));
    }

    boolean singlesOut(int depot) {
        if (depots.startsWith("/")) {
            return (depot - FIRST_OF_A_SHARE) % Integer.parseInt(depots.substring(1)) == 0;
        }
        return depots.equals(Integer.toString(depot));
    }

    /** Holds for the next {@code forMillis}, if it strikes that depot at this time. */
    void apply(int depot, MeteredLoop loop, long atMillis, long forMillis, RandomGenerator chance) {
        if (!(depots.equals("all") || singlesOut(depot)) || atMillis < fromMillis || atMillis >= toMillis) {
            return;
        }
        switch (kind) {
            case SLOW -> loop.slowness *= (double) amount;
            case STEP -> loop.stepMicros = amount * 1_000;
            case DISK -> loop.extraSyncMicros = amount * 1_000;
            case APPLY -> loop.extraApplyMicros = amount * 1_000;
            case READ -> loop.extraReadMicros = amount * 1_000;
            case HICCUP -> {
                if (chance.nextLong(BETWEEN_HICCUPS_MILLIS) < forMillis) {
                    loop.pause(amount);
                }
            }
            case PAUSE -> loop.pause(forMillis);
            case FLAP -> {
                if ((atMillis - fromMillis) % (FLAP_PAUSE_MILLIS + amount * 1_000) < FLAP_PAUSE_MILLIS) {
                    loop.pause(forMillis);
                }
            }
        }
    }
}
