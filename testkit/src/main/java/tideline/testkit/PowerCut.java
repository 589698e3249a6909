package tideline.testkit;

/** Unwinds whatever was running when a {@link MemoryDisk} lost power. An error, so that no handler carries on. */
public final class PowerCut extends Error {
    PowerCut() {
        super("the power is off", null, false, false);
    }
}
