package tideline.cli.data;

import org.jspecify.annotations.Nullable;

/** How a command ended. Scripts rely on the codes, which {@link DataCommand} lists in every {@code --help}. */
enum ExitCode {
    DONE(0),
    FAILED(1),
    BAD_USAGE(2),
    NOT_FOUND(3),
    NOT_YET(4),
    NO_ANSWER(5),
    PRECONDITION_FAILED(6);

    final int code;

    ExitCode(int code) {
        this.code = code;
    }

    /** Tells the user why the command ends so. */
    ExitCode because(@Nullable Object reason) {
        System.err.println("tideline: " + HumanText.harmless(String.valueOf(reason)));
        return this;
    }

    /** Of a write, {@link #NOT_YET} says that it is saved, and {@link #FAILED} that it is not. */
    static ExitCode ofRefusal(int httpStatus, boolean isWrite) {
        return switch (httpStatus) {
            case 400, 413 -> BAD_USAGE;
            case 412 -> PRECONDITION_FAILED;
            case 500 -> isWrite ? NO_ANSWER : FAILED;
            case 503 -> isWrite ? FAILED : NOT_YET;
            default -> FAILED;
        };
    }
}
