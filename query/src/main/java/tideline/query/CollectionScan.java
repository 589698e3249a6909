package tideline.query;

import java.util.function.BooleanSupplier;
import tideline.record.Merged;
import tideline.store.RecordCursor;
import tideline.store.View;

/** Finds a query's matches by reading its collection in order of id. */
public record CollectionScan(Query query, View view) implements Candidates {
    @Override
    public void visitAll(Visitor visitor) {
        visit("", () -> true, visitor);
    }

    @Override
    public void visitBest(TopKeys top, Visitor visitor) {
        if (query.sort().fields().isEmpty()) {
            visit(top.after() instanceof SortKey after ? after.idText() : "", () -> top.cutoff() == null, visitor);
        } else {
            visitAll(visitor);
        }
    }

    private void visit(String afterId, BooleanSupplier wantsMore, Visitor visitor) {
        try (RecordCursor records = view.scan(query.collection(), "", afterId)) {
            while (wantsMore.getAsBoolean() && records.nextRecord() instanceof Merged record) {
                visitor.check(record);
            }
        }
    }
}
