package tideline.files.link;

/** The answer to a {@link FileQuestion}. */
public record FileReply(Outcome outcome, byte[] bytes) {
    /** Their order is part of the protocol. */
    public enum Outcome {
        /** The replica has the whole file, or these are the bytes that were asked for. */
        HELD,
        /** It keeps the file, and is the fleet's only depot. */
        HELD_BY_ONLY_DEPOT,
        /** It is fetching the file, or its copy is damaged. */
        PARTLY_HELD,
        ABSENT,
        /** It deleted the file because nothing referred to it. */
        RECLAIMED,
        /** It cannot keep the file, for lack of room or because it is stopping. */
        REFUSED,
        /** Ask again soon. */
        BUSY,
        /** There is no way to it, or a link on the way ended. The bytes are as many as had come. */
        UNREACHABLE,
        /** Never sent. A search has found that no member has the file. */
        GONE;

        /** Whether a depot that was asked to keep a file has it, or has rightly reclaimed it. */
        public boolean isKept() {
            return this == HELD || this == HELD_BY_ONLY_DEPOT || this == RECLAIMED;
        }

        public FileReply reply() {
            return new FileReply(this, new byte[0]);
        }
    }

    public static FileReply of(byte[] bytes) {
        return new FileReply(Outcome.HELD, bytes);
    }
}
