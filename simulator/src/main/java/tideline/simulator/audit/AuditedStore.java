package tideline.simulator.audit;

import java.util.random.RandomGenerator;
import tideline.log.Log;
import tideline.record.range.Scope;
import tideline.simulator.model.StoreContents;
import tideline.simulator.model.WriteSet;
import tideline.store.api.Store;

/** A store as the audits see it: the stand-in that lets a seed run in milliseconds, or the shipped one. */
public interface AuditedStore extends Store {
    /** Once the lineage has been read, and before anything is applied. */
    void prepareSnapshots(boolean prepares);

    /** Before anything is applied. Only an empty store can be given more ranges than it has. */
    void restrictTo(Scope scope);

    /** Once the log has been replayed, and before the replica starts. */
    default void startIndexes(Log log) {}

    /** What readers must see now. */
    StoreContents shown();

    /** What a crash would leave. */
    WriteSet flushedWrites();

    /** Readers and installers that were not closed. In RocksDB each pins disk space. */
    int openSnapshots();

    /** After each step, once the log's new writes are in the ledger. */
    void audit();

    /** What would be on the disk if the process died now. */
    StoreImage image(RandomGenerator random);
}
