package tideline.lab.ycsb;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** YCSB's six standard mixes, in the order to run them: D and E insert, so they come last. */
enum CoreWorkload {
    A("zipfian", Map.of("read", 0.5, "update", 0.5)),
    B("zipfian", Map.of("read", 0.95, "update", 0.05)),
    C("zipfian", Map.of("read", 1.0)),
    F("zipfian", Map.of("read", 0.5, "readmodifywrite", 0.5)),
    D("latest", Map.of("read", 0.95, "insert", 0.05)),
    E("zipfian", Map.of("scan", 0.95, "insert", 0.05));

    private static final List<String> OPERATIONS = List.of("read", "update", "insert", "scan", "readmodifywrite");

    private final String distribution;

    @SuppressWarnings("ImmutableEnumChecker") // Map.of is immutable.
    private final Map<String, Double> shares;

    CoreWorkload(String distribution, Map<String, Double> shares) {
        this.distribution = distribution;
        this.shares = shares;
    }

    Map<String, Object> properties() {
        var properties = new HashMap<String, Object>(Map.of("requestdistribution", distribution, "maxscanlength", 100));
        OPERATIONS.forEach(operation -> properties.put(operation + "proportion", shares.getOrDefault(operation, 0.0)));
        return properties;
    }
}
