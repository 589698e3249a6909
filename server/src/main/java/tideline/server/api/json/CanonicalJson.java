package tideline.server.api.json;

import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;

/**
 * Reduces a JSON value to bytes that do not depend on its spacing, its escapes or the order of its members. A number
 * counts as it is written, since it is stored so. A value may be of any depth, so nothing here recurses, and each object
 * is replaced by its hash as it ends.
 */
public final class CanonicalJson {
    private record OpenMember(String name, int from) {}

    private record Member(String name, byte[] bytes) {}

    private final ByteWriter out = new ByteWriter();
    private final Deque<OpenMember> members = new ArrayDeque<>();

    /** For each object that has not ended, how many of the members are those of the objects around it. */
    private final Deque<Integer> outerMembers = new ArrayDeque<>();

    private CanonicalJson() {}

    /** @param json one valid value, on one line */
    public static byte[] of(byte[] json) {
        var canonical = new CanonicalJson();
        for (var in = new JsonInput(json); !in.atEnd(); ) {
            canonical.takeToken(in);
        }
        return canonical.out.toBytes();
    }

    private void takeToken(JsonInput in) {
        if (in.take('{')) {
            outerMembers.push(members.size());
        } else if (in.take('}')) {
            endObject();
        } else if (in.take('[')) {
            out.oneByte('[');
        } else if (in.take(']')) {
            out.oneByte(']');
        } else if (in.isAt('"')) {
            takeString(in);
        } else if (!in.take(',')) {
            out.oneByte('=').sized(in.value());
        }
    }

    private void takeString(JsonInput in) {
        String text = in.string();
        if (in.take(':')) {
            members.push(new OpenMember(text, out.size()));
        }
        // UTF-8 would give the same bytes for every unpaired surrogate.
        out.oneByte('"').varLong(text.length());
        text.chars().forEach(out::varLong);
    }

    private void endObject() {
        List<Member> own = new ArrayList<>();
        for (int outer = outerMembers.pop(); members.size() > outer; ) {
            OpenMember last = members.pop();
            own.add(new Member(last.name(), Arrays.copyOfRange(out.buffer(), last.from(), out.size())));
            out.truncate(last.from());
        }
        // The sort is stable, because the order of two members with one name decides which of them a reader takes.
        own.sort(Comparator.comparing(Member::name));
        MessageDigest hash = Checksums.sha256();
        own.forEach(member -> hash.update(member.bytes()));
        out.oneByte('{').raw(hash.digest());
    }
}
