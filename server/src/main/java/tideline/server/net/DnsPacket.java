package tideline.server.net;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayOutputStream;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * A DNS message (RFC 1035), as far as finding a service needs it. Anybody can send one, so reading it costs no more than
 * a fixed amount, however its names point into each other. Names are in lower case, with a dot after each label.
 */
record DnsPacket(int id, boolean isAnswer, List<Question> questions, List<Resource> resources) {
    static final int A = 1;
    static final int PTR = 12;
    static final int TXT = 16;
    static final int AAAA = 28;
    static final int SRV = 33;

    static final int MAX_BYTES = 9_000;

    private static final int ANSWER_FLAGS = 0x8400;
    private static final int INTERNET_CLASS = 1;
    private static final int SRV_NUMBERS_BYTES = 6;
    private static final int POINTER = 0xC0;
    private static final int MAX_NAME_CHARS = 255;
    private static final int MAX_POINTERS = 16;
    private static final int MAX_ENTRIES = 256;

    record Question(String name, int type) {}

    /**
     * @param data what comes before the target, or all of it if there is none
     * @param target the name with which a PTR or an SRV ends, and otherwise empty
     */
    @SuppressWarnings("ArrayRecordComponent")
    record Resource(String name, int type, long ttlSeconds, byte[] data, String target) {}

    /** Empty if it is malformed, or larger than any that a train sends. */
    static Optional<DnsPacket> read(ByteBuffer in) {
        try {
            int id = in.getChar();
            boolean isAnswer = in.getShort() < 0;
            int questionCount = in.getChar();
            int resourceCount = in.getChar() + in.getChar() + in.getChar();
            require(questionCount + resourceCount <= MAX_ENTRIES);
            List<Question> questions = new ArrayList<>();
            while (questions.size() < questionCount) {
                questions.add(new Question(readName(in), in.getInt() >>> 16));
            }
            List<Resource> resources = new ArrayList<>();
            while (resources.size() < resourceCount) {
                resources.add(readResource(in));
            }
            return Optional.of(new DnsPacket(id, isAnswer, questions, resources));
        } catch (BufferUnderflowException | IllegalArgumentException _) {
            return Optional.empty();
        }
    }

    ByteBuffer toBytes() {
        ByteBuffer out = ByteBuffer.allocate(MAX_BYTES);
        out.putChar((char) id).putChar((char) (isAnswer ? ANSWER_FLAGS : 0));
        out.putChar((char) questions.size()).putChar((char) resources.size()).putInt(0);
        for (Question question : questions) {
            out.put(encode(question.name())).putInt(question.type() << 16 | INTERNET_CLASS);
        }
        for (Resource resource : resources) {
            byte[] target = resource.target().isEmpty() ? new byte[0] : encode(resource.target());
            out.put(encode(resource.name())).putInt(resource.type() << 16 | INTERNET_CLASS);
            out.putInt((int) resource.ttlSeconds()).putChar((char) (resource.data().length + target.length));
            out.put(resource.data()).put(target);
        }
        return out.flip();
    }

    private static Resource readResource(ByteBuffer in) {
        String name = readName(in);
        int type = in.getInt() >>> 16;
        long ttlSeconds = Integer.toUnsignedLong(in.getInt());
        int length = in.getChar();
        require(length <= in.remaining());
        int end = in.position() + length;
        byte[] data = new byte[type == PTR ? 0 : type == SRV ? SRV_NUMBERS_BYTES : length];
        in.get(data);
        String target = type == PTR || type == SRV ? readName(in) : "";
        in.position(end);
        return new Resource(name, type, ttlSeconds, data, target);
    }

    private static String readName(ByteBuffer in) {
        var name = new StringBuilder();
        ByteBuffer at = in;
        int pointers = 0;
        for (int length = at.get() & 0xFF; length != 0; length = at.get() & 0xFF) {
            if (length >= POINTER) {
                require(++pointers <= MAX_POINTERS);
                int offset = (length - POINTER) << 8 | (at.get() & 0xFF);
                at = in.duplicate().position(offset);
            } else {
                byte[] label = new byte[length];
                at.get(label);
                name.append(new String(label, ISO_8859_1)).append('.');
                require(name.length() <= MAX_NAME_CHARS);
            }
        }
        return name.toString().toLowerCase(Locale.ROOT);
    }

    /** The empty label after the last dot ends it. */
    private static byte[] encode(String name) {
        var out = new ByteArrayOutputStream();
        for (String label : name.split("\\.", -1)) {
            out.write(label.length());
            out.writeBytes(label.getBytes(ISO_8859_1));
        }
        return out.toByteArray();
    }

    private static void require(boolean holds) {
        if (!holds) {
            throw new IllegalArgumentException();
        }
    }
}
