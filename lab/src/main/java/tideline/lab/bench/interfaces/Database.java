package tideline.lab.bench.interfaces;

import java.nio.file.Path;
import java.util.List;

/** A running database with one collection of {@link Assets}, to which every write is durable. */
@SuppressWarnings("try") // each driver has its own exceptions
interface Database extends AutoCloseable {
    /** One client's connection. A call that finds records fetches them whole, and returns their ids. */
    interface Session extends AutoCloseable {
        /** As JSON. */
        String get(String id) throws Exception;

        List<String> pageAfter(String id) throws Exception;

        List<String> lastIds() throws Exception;

        List<String> newest(int line) throws Exception;

        long count() throws Exception;

        long countWorn(int line) throws Exception;

        void setWear(String id, int wearUm) throws Exception;
    }

    void load(Path ndjson) throws Exception;

    /** On the line and the time. It returns once queries use it. */
    void buildIndex() throws Exception;

    /** Reads every record as JSON, and returns how many there were. */
    long export() throws Exception;

    Session connect() throws Exception;

    /** Times the calls that only some databases have. */
    default void measureOthers(CallTimer timer) throws Exception {}
}
