package tideline.record.column;

/** Where columns make their text. Readers may share one, if each is done with its text before another makes any. */
public final class TextBuffer {
    private byte[] bytes = {};

    byte[] atLeast(int size) {
        if (bytes.length < size) {
            bytes = new byte[Math.max(size, 2 * bytes.length)];
        }
        return bytes;
    }
}
