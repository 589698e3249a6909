package tideline.record.column;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.ArrayList;
import java.util.List;
import tideline.base.bytes.ByteWriter;

/**
 * A value's text with {@link TemplateHole}s where its numbers were: {@code {"on":"2027-01-04","mm":3.25}} is
 * {@code {"on":"#-#-#","mm":#.#}}. An instance reads the values that fit one.
 */
final class Template extends TextColumn {
    private final TemplateHole[] holes;
    private final long tail;

    /** What each value has yet to be checked for. Usually nothing, since every way of filling the holes is legal. */
    private final ValueKind unproven;

    private Template(TemplateHole[] holes, long tail, ValueKind unproven, TextReader reader) {
        super(reader);
        this.holes = holes;
        this.tail = tail;
        this.unproven = unproven;
    }

    static TextColumn open(int count, ValueKind valueKind, TextReader reader) {
        byte[] text = reader.literalText;
        long template = reader.literal();
        int start = TextSlices.offset(template);
        int end = TextSlices.end(template);
        List<TemplateHole> holes = new ArrayList<>();
        for (int at = nextMark(text, start, end); at < end; at = nextMark(text, start, end)) {
            int marks = marksOfHole(text, at, end);
            reader.spend(1, count);
            holes.add(new TemplateHole(TextSlices.of(start, at - start), text[at], marks, count, reader));
            start = at + marks;
        }
        long tail = TextSlices.of(start, end - start);
        boolean proven =
                (holes.isEmpty() || !hasEscape(text, template)) && allowsWorstCase(valueKind, text, holes, tail);
        return proven && holes.size() == 1 && start == end
                ? holes.getFirst()
                : new Template(holes.toArray(TemplateHole[]::new), tail, proven ? ValueKind.BYTES : valueKind, reader);
    }

    @Override
    public void append(int row) {
        int start = out.end();
        for (TemplateHole hole : holes) {
            hole.append(row);
        }
        if (TextSlices.length(tail) > 0) {
            out.append(out.literalText, tail);
        }
        if (unproven != ValueKind.BYTES) {
            unproven.require(out.text, start, out.end() - start);
        }
    }

    private static boolean allowsWorstCase(ValueKind valueKind, byte[] text, List<TemplateHole> holes, long tail) {
        ByteWriter probe = new ByteWriter();
        for (TemplateHole hole : holes) {
            probe.raw(text, TextSlices.offset(hole.before()), TextSlices.length(hole.before()));
            probe.raw(hole.worstCase().getBytes(US_ASCII));
        }
        probe.raw(text, TextSlices.offset(tail), TextSlices.length(tail));
        return valueKind.allows(probe.buffer(), 0, probe.size());
    }

    private static boolean hasEscape(byte[] text, long template) {
        for (int at = TextSlices.offset(template); at < TextSlices.end(template); at++) {
            if (text[at] == '\\') {
                return true;
            }
        }
        return false;
    }

    private static int nextMark(byte[] text, int from, int end) {
        int at = from;
        while (at < end && !TemplateHole.isMark(text[at])) {
            at++;
        }
        return at;
    }

    private static int marksOfHole(byte[] text, int at, int end) {
        boolean hex = text[at] == TemplateHole.LOWER_HEX || text[at] == TemplateHole.UPPER_HEX;
        int marks = 1;
        while (hex && marks < TemplateHole.MAX_HEX_WIDTH && at + marks < end && text[at + marks] == text[at]) {
            marks++;
        }
        return marks;
    }
}
