package tideline.store.snapshot.install;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.record.Key;
import tideline.record.block.Block;
import tideline.store.row.KeyRange;
import tideline.store.row.RowCursor;
import tideline.store.row.StoreListener.StagedRows;

/** Keeps changes to users out of one snapshot, if it is told to. Until then it costs nothing. From any thread. */
final class UsersGuard {
    private static final KeyRange USERS = KeyRange.ofCollection(Key.USERS);

    private volatile @Nullable Runnable refusal;

    void refuseWith(Runnable refuse) {
        refusal = refuse;
    }

    void check(Block block) {
        if (refusal instanceof Runnable refuse && !block.lastUserChanges().isEmpty()) {
            refuse.run();
        }
    }

    RowCursor check(RowCursor rows) {
        if (!(refusal instanceof Runnable refuse)) {
            return rows;
        }
        return new ObservedCursor(rows, List.of(new StagedRows() {
            @Override
            public void add(RowCursor row) {
                if (USERS.contains(row)) {
                    refuse.run();
                }
            }

            @Override
            public void end() {}
        }));
    }
}
