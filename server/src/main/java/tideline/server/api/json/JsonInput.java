package tideline.server.api.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tideline.server.http.Problem.badRequest;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tideline.record.Field;
import tideline.record.column.ValueSyntax;
import tideline.server.http.Problem;

/**
 * Steps through the JSON of one request, where it lies. A value is checked but never converted: its own text is cut out
 * and kept, so that numbers, escapes and the order of members all come back as they were written. The check is the one
 * that peers make of a block, so nothing gets in that they would refuse.
 */
public final class JsonInput {
    private static final JsonFactory JSON = new JsonFactory();
    private static final int WORDS = 64;
    /** The first byte of a byte-order mark in UTF-8, and in each form of UTF-16. */
    private static final String MARK_STARTS = "\357\376\377";

    private record Word(int from, int to, String text) {}

    private final byte[] text;
    /** The lines of a batch say the same few names over and over. */
    private final Word[] words = new Word[WORDS];

    private int start;
    private int at;
    private int end;

    /** Takes ownership of the array. */
    public JsonInput(byte[] text) {
        if (text.length > 0 && MARK_STARTS.indexOf(text[0] & 0xff) >= 0) {
            throw badRequest("The body starts with a byte-order mark. Send it as UTF-8, without one.");
        }
        this.text = text;
        this.end = text.length;
    }

    /** Starts afresh on one stretch of the text. */
    public void select(int from, int to) {
        start = from;
        at = from;
        end = to;
    }

    public int position() {
        return at;
    }

    /** Those of the object that comes next, as they are written. */
    public List<Field> members() {
        List<Field> members = new ArrayList<>();
        require('{');
        for (boolean more = !take('}'); more; more = hasAnother('}')) {
            String name = word();
            require(':');
            members.add(new Field(name, value()));
        }
        return members;
    }

    public boolean atEnd() {
        skipSpaces();
        return at == end;
    }

    public boolean isAt(char next) {
        return !atEnd() && text[at] == next;
    }

    /** Passes over this character, if it comes next. */
    public boolean take(char next) {
        boolean found = isAt(next);
        at += found ? 1 : 0;
        return found;
    }

    public void require(char next) {
        if (!take(next)) {
            throw invalid();
        }
    }

    /** After a member or an element: whether another follows, rather than the closing bracket. */
    public boolean hasAnother(char closer) {
        if (take(closer)) {
            return false;
        }
        require(',');
        return true;
    }

    /** The next value as it was written, but on one line. */
    public byte[] value() {
        int from = skipValue();
        return Arrays.copyOfRange(text, from, at);
    }

    public String string() {
        return decode(skipString());
    }

    /** As {@link #string}, for one that is likely to come again. */
    public String word() {
        int from = skipString();
        int slot = (31 * text[from + 1] + 7 * text[at - 2] + at - from) & (WORDS - 1);
        Word known = words[slot];
        if (known == null || !Arrays.equals(text, known.from(), known.to(), text, from, at)) {
            known = new Word(from, at, decode(from));
            words[slot] = known;
        }
        return known.text();
    }

    private int skipString() {
        if (!isAt('"')) {
            throw invalid();
        }
        return skipValue();
    }

    /** Returns where it began. */
    private int skipValue() {
        skipSpaces();
        int from = at;
        int to = ValueSyntax.endOfJson(text, from, end);
        if (to > end) {
            blankLineBreaks();
            to = ValueSyntax.endOfJson(text, from, end);
        }
        if (to > end) {
            throw invalid();
        }
        at = to;
        return from;
    }

    /** Exports and events give a record one line. A raw line break is white space, or else it spoils a string. */
    private void blankLineBreaks() {
        boolean inString = false;
        boolean escaped = false;
        for (int i = at; i < end; i++) {
            if (!inString && (text[i] == '\n' || text[i] == '\r')) {
                text[i] = ' ';
            }
            inString ^= text[i] == '"' && !escaped;
            escaped = text[i] == '\\' && !escaped;
        }
    }

    private String decode(int quote) {
        String plain = new String(text, quote + 1, at - quote - 2, UTF_8);
        if (plain.indexOf('\\') < 0) {
            return plain;
        }
        try (JsonParser json = JSON.createParser('"' + plain + '"')) {
            return json.nextTextValue();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void skipSpaces() {
        while (at < end && (text[at] == ' ' || text[at] == '\t' || text[at] == '\n' || text[at] == '\r')) {
            at++;
        }
    }

    private Problem invalid() {
        return ValueSyntax.isUtf8(text, start, end - start)
                ? badRequest("The JSON is not valid from byte %d on. Check its quotes, commas and brackets."
                        .formatted(at - start + 1))
                : badRequest("The body is not UTF-8. Encode it so.");
    }
}
