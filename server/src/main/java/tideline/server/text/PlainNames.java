package tideline.server.text;

import tideline.clock.Clock;

/** Names of replicas and fleets. They end up in tags, certificates and folder names, so they are kept plain. */
public final class PlainNames {
    private PlainNames() {}

    public static String require(String kind, String name) {
        if (!Clock.isWriterName(name)) {
            throw new IllegalArgumentException(
                    "'" + name + "' cannot name a " + kind + ": use up to 64 letters, digits, '.', '_' and '-'");
        }
        return name;
    }
}
