package tideline.query.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import tideline.query.Document;
import tideline.query.FieldPath;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.block.Batch;

/** Lists a collection's records in the order of some of their fields. */
record FieldIndex(IndexDefinition definition, long id, Set<String> fieldsRead) implements Index {
    FieldIndex(IndexDefinition definition) {
        this(
                definition,
                definition.id(),
                definition.fields().stream().map(FieldPath::field).collect(toSet()));
    }

    @Override
    public String collection() {
        return definition.collection();
    }

    /** It pays not to read the record for a patch of other fields, unless that could hide the record's last value. */
    @Override
    public Effect effectOf(Batch batch, int row) {
        if (batch.shape(row).op() != Op.PATCH
                || batch.shape(row).merge() == Merge.LATEST
                || touches(batch.shape(row).names())) {
            return Effect.CHANGES;
        }
        for (Replaced replaced : batch.replaced(row)) {
            if (replaced.presence() || touches(replaced.fields())) {
                return Effect.CHANGES;
            }
        }
        return Effect.CREATES;
    }

    @Override
    public List<IndexEntry> entriesOf(Merged record) {
        return IndexEntry.of(
                Document.of(record, fieldsRead),
                definition.fields(),
                record.key().id().getBytes(UTF_8));
    }

    private boolean touches(List<String> names) {
        return !Collections.disjoint(fieldsRead, names);
    }
}
