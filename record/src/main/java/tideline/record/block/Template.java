package tideline.record.block;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.ArrayList;
import java.util.List;
import tideline.clock.ByteWriter;

/**
 * A value's text with {@link Hole}s where its numbers were: {@code {"on":"2027-01-04","mm":3.25}} is
 * {@code {"on":"#-#-#","mm":#.#}}. An instance reads the values that fit one.
 */
final class Template extends TextColumn {
    private final Hole[] holes;
    private final long tail;

    /** What each value has yet to be checked for. Usually nothing, since every way of filling the holes is legal. */
    private final Content unproven;

    private Template(Hole[] holes, long tail, Content unproven, TextReader reader) {
        super(reader);
        this.holes = holes;
        this.tail = tail;
        this.unproven = unproven;
    }

    static TextColumn open(int count, Content content, TextReader reader) {
        byte[] text = reader.literalText;
        long template = reader.literal();
        int start = Slices.offset(template);
        int end = Slices.end(template);
        List<Hole> holes = new ArrayList<>();
        for (int at = nextMark(text, start, end); at < end; at = nextMark(text, start, end)) {
            int marks = marksOfHole(text, at, end);
            reader.spend(1, count);
            holes.add(new Hole(Slices.of(start, at - start), text[at], marks, count, reader));
            start = at + marks;
        }
        long tail = Slices.of(start, end - start);
        boolean proven = (holes.isEmpty() || !hasEscape(text, template)) && allowsWorstCase(content, text, holes, tail);
        return proven && holes.size() == 1 && start == end
                ? holes.getFirst()
                : new Template(holes.toArray(Hole[]::new), tail, proven ? Content.BYTES : content, reader);
    }

    @Override
    void append(int row) {
        int start = out.end();
        for (Hole hole : holes) {
            hole.append(row);
        }
        if (Slices.length(tail) > 0) {
            out.append(out.literalText, tail);
        }
        if (unproven != Content.BYTES) {
            unproven.require(out.text, start, out.end() - start);
        }
    }

    private static boolean allowsWorstCase(Content content, byte[] text, List<Hole> holes, long tail) {
        ByteWriter probe = new ByteWriter();
        for (Hole hole : holes) {
            probe.raw(text, Slices.offset(hole.before()), Slices.length(hole.before()));
            probe.raw(hole.worstCase().getBytes(US_ASCII));
        }
        probe.raw(text, Slices.offset(tail), Slices.length(tail));
        return content.allows(probe.buffer(), 0, probe.size());
    }

    private static boolean hasEscape(byte[] text, long template) {
        for (int at = Slices.offset(template); at < Slices.end(template); at++) {
            if (text[at] == '\\') {
                return true;
            }
        }
        return false;
    }

    private static int nextMark(byte[] text, int from, int end) {
        int at = from;
        while (at < end && !Hole.isMark(text[at])) {
            at++;
        }
        return at;
    }

    private static int marksOfHole(byte[] text, int at, int end) {
        boolean hex = text[at] == Hole.LOWER_HEX || text[at] == Hole.UPPER_HEX;
        int marks = 1;
        while (hex && marks < Hole.MAX_HEX_WIDTH && at + marks < end && text[at + marks] == text[at]) {
            marks++;
        }
        return marks;
    }
}
