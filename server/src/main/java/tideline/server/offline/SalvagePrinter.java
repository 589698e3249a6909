package tideline.server.offline;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.Writer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.Salvaged;
import tideline.server.api.json.RecordWriter;

/**
 * Prints salvaged edits as the lines of a batch. Two values of one field must go in separate batches, and each batch
 * takes a clock, so the second values of many records are printed together, and then the third.
 */
final class SalvagePrinter {
    private static final long MOST_HELD_BACK_BYTES = 16 << 20;

    private final Lineage lineage;
    private final JsonGenerator json;
    private final String opPrefix;
    private final List<List<Edit>> heldBack = new ArrayList<>();
    private long heldBackBytes;
    private long lines;

    SalvagePrinter(Lineage lineage, Writer out, String opPrefix) throws IOException {
        this.opPrefix = opPrefix;
        this.lineage = lineage;
        this.json = new JsonFactory().createGenerator(out).setRootValueSeparator(null);
    }

    /** All those of one record. */
    void add(List<Edit> edits) throws IOException {
        Map<String, Integer> nextRounds = new HashMap<>();
        for (Edit edit : edits) {
            int round = edit.fields().stream()
                    .mapToInt(field -> nextRounds.getOrDefault(field.name(), 0))
                    .max()
                    .orElse(0);
            edit.fields().forEach(field -> nextRounds.put(field.name(), round + 1));
            if (round == 0) {
                print(edit);
                continue;
            }
            if (round > heldBack.size()) {
                heldBack.add(new ArrayList<>());
            }
            heldBack.get(round - 1).add(edit);
            heldBackBytes += edit.heapBytes();
        }
        if (heldBackBytes > MOST_HELD_BACK_BYTES) {
            flush();
        }
    }

    /** Returns how many lines there have been. */
    long flush() throws IOException {
        for (List<Edit> round : heldBack) {
            for (Edit edit : round) {
                print(edit);
            }
        }
        heldBack.clear();
        heldBackBytes = 0;
        json.flush();
        return lines;
    }

    /** The damage may have taken the writer's name, which no reader needs. */
    String textOf(Tag tag) {
        return lineage.knows(tag.clock())
                ? lineage.format(tag)
                : "unknown:" + HexFormat.of().toHexDigits(tag.clock()) + ":" + tag.tick();
    }

    private void print(Edit edit) throws IOException {
        json.writeStartObject();
        json.writeStringField("op", opPrefix + edit.op().name().toLowerCase(Locale.ROOT));
        json.writeStringField("collection", edit.key().collection());
        json.writeStringField("id", edit.key().id());
        json.writeStringField("merge", edit.merge().name().toLowerCase(Locale.ROOT));
        if (edit.op() != Op.DELETE) {
            json.writeObjectFieldStart("body");
            for (Field field : edit.fields()) {
                json.writeFieldName(field.name());
                json.writeRawValue(field.json() == null ? "null" : new String(field.json(), UTF_8));
            }
            json.writeEndObject();
            RecordWriter.writeNulls(json, edit.op(), edit.fields());
        }
        if (edit.author() != null) {
            json.writeStringField("written_by", edit.author());
        }
        print(Objects.requireNonNull(edit.salvaged()));
        json.writeEndObject();
        json.writeRaw('\n');
        lines++;
    }

    private void print(Salvaged original) throws IOException {
        json.writeObjectFieldStart("salvaged");
        json.writeStringField("tag", textOf(original.tag()));
        json.writeStringField("stamp", Long.toString(original.stamp()));
        if (!original.replaces().isEmpty()) {
            json.writeArrayFieldStart("replaces");
            for (Replaced entry : original.replaces()) {
                json.writeStartObject();
                json.writeStringField("tag", textOf(entry.tag()));
                printUnlessEmpty("fields", entry.fields());
                if (entry.afterTick() > 0) {
                    json.writeStringField("after_tick", Long.toString(entry.afterTick()));
                }
                json.writeEndObject();
            }
            json.writeEndArray();
        }
        printUnlessEmpty("after", original.after().stream().map(this::textOf).toList());
        if (original.isSparing()) {
            json.writeBooleanField("sparing", true);
        }
        if (original.onlyRemoves()) {
            json.writeBooleanField("only_removes", true);
        }
        json.writeEndObject();
    }

    private void printUnlessEmpty(String name, List<String> texts) throws IOException {
        if (!texts.isEmpty()) {
            json.writeFieldName(name);
            json.writeArray(texts.toArray(String[]::new), 0, texts.size());
        }
    }
}
