package tideline.server.api.rules;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.EntryTicks;
import tideline.record.Field;
import tideline.record.HistoryKeys;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;
import tideline.server.api.json.JsonInput;
import tideline.server.api.json.JsonOutput;
import tideline.server.api.json.RecordWriter;

/**
 * The record that describes one write. It is saved in the same commit and just before it, so whoever shows the write has
 * its entry. Its fields are the members that a batch line would have, and its own user and time are the write's.
 */
public final class HistoryEntries {
    private static final List<String> MEMBERS = List.of("op", "body", "nulls");

    private HistoryEntries() {}

    static Edit describing(Edit edit, Lineage lineage) throws IOException {
        var text = new ByteArrayOutputStream();
        JsonOutput.writeObject(text, json -> new RecordWriter(json, lineage).writeEdit(edit.op(), edit.fields()));
        List<Field> members = new JsonInput(text.toByteArray()).members();
        return new Edit(Op.PUT, Merge.LATEST, HistoryKeys.unplaced(edit.key()), members, List.of())
                .withAuthor(edit.author());
    }

    /** @param original the tag that the entry was first written under */
    public static void write(Merged entry, Tag original, Lineage lineage, JsonGenerator json) throws IOException {
        // The copy of a stranded or forked entry has a tag that says nothing about its write's.
        Tag own = entry.tag().clock() != original.clock() && lineage.knows(original.clock()) ? original : entry.tag();
        json.writeStartObject();
        json.writeStringField("tag", lineage.format(new Tag(own.clock(), own.tick() + EntryTicks.in(entry.body()))));
        for (String member : MEMBERS) {
            for (Field field : entry.body()) {
                if (field.name().equals(member)) {
                    json.writeFieldName(member);
                    json.writeRawValue(new String(requireNonNull(field.json()), UTF_8));
                }
            }
        }
        new RecordWriter(json, lineage).writeOrigin(entry.stamp(), entry.author());
        json.writeEndObject();
    }
}
