package tideline.lab.ycsb;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.Vector;
import org.junit.jupiter.api.Test;
import site.ycsb.ByteIterator;
import site.ycsb.Status;
import site.ycsb.StringByteIterator;
import tideline.lab.fleet.SmallFleet;

class YcsbIT {
    @Test
    void theBindingKeepsYcsbsContract() throws Exception {
        try (SmallFleet fleet = SmallFleet.start(0)) {
            var properties = new Properties();
            properties.setProperty(TidelineBinding.URLS, fleet.depotUrl());
            var db = new TidelineBinding();
            db.setProperties(properties);
            db.init();
            for (String key : List.of("user1", "user19", "user2", "user20", "user3")) {
                db.insert("table", key, StringByteIterator.getByteIteratorMap(Map.of("key", key, "other", "old")));
            }

            db.update("table", "user2", StringByteIterator.getByteIteratorMap(Map.of("other", "new")));
            db.delete("table", "user3");

            var read = new HashMap<String, ByteIterator>();
            assertEquals(Status.OK, db.read("table", "user2", null, read));
            assertEquals(Map.of("key", "user2", "other", "new"), StringByteIterator.getStringMap(read));
            assertEquals(Status.NOT_FOUND, db.read("table", "user3", null, read));
            var scanned = new Vector<HashMap<String, ByteIterator>>();
            db.scan("table", "user2", 10, Set.of("key"), scanned);
            assertEquals(
                    List.of(Map.of("key", "user2"), Map.of("key", "user20")),
                    scanned.stream().map(StringByteIterator::getStringMap).toList());
            db.cleanup();
        }
    }
}
