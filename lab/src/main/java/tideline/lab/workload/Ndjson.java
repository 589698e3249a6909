package tideline.lab.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Locale;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Op;

/** The workload's edits as the HTTP API takes them. Its names and ids never need escaping. */
public final class Ndjson {
    private Ndjson() {}

    public static byte[] batch(List<Edit> edits) {
        ByteArrayOutputStream out = new ByteArrayOutputStream(200 * edits.size());
        edits.forEach(edit -> appendLine(out, edit));
        return out.toByteArray();
    }

    public static void appendLine(ByteArrayOutputStream out, Edit edit) {
        String head = "{\"op\":\"" + word(edit.op()) + "\",\"merge\":\"" + word(edit.merge()) + "\",\"collection\":\""
                + edit.key().collection() + "\",\"id\":\"" + edit.key().id() + '"';
        out.writeBytes(head.getBytes(UTF_8));
        if (edit.op() != Op.DELETE) {
            out.writeBytes(",\"body\":".getBytes(UTF_8));
            out.writeBytes(body(edit.fields()));
        }
        out.write('}');
        out.write('\n');
    }

    public static byte[] body(List<Field> fields) {
        ByteArrayOutputStream out = new ByteArrayOutputStream(96);
        out.write('{');
        for (Field field : fields) {
            out.writeBytes(((out.size() == 1 ? "\"" : ",\"") + field.name() + "\":").getBytes(UTF_8));
            byte[] json = field.json();
            out.writeBytes(json == null ? "null".getBytes(UTF_8) : json);
        }
        out.write('}');
        return out.toByteArray();
    }

    /** An operation or a merge rule as the API spells it. */
    public static String word(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
