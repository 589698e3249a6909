package tideline.base.disk;

/** The process, or the machine, had no descriptor to spare. That says nothing about the disk, and soon passes. */
public final class DescriptorShortage {
    private DescriptorShortage() {}

    public static boolean isBehind(Throwable failure) {
        return String.valueOf(failure.getMessage()).contains("Too many open files")
                || (failure.getCause() instanceof Throwable cause && isBehind(cause));
    }
}
