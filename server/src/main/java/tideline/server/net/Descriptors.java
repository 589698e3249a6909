package tideline.server.net;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** How many descriptors this process may hold. Whatever strangers can open must leave enough for the log and the store. */
public final class Descriptors {
    private static final int USUAL_LIMIT = 65_536;

    private Descriptors() {}

    public static int limit() {
        try {
            Matcher line = Pattern.compile("Max open files +([0-9]{1,9}) ")
                    .matcher(Files.readString(Path.of("/proc/self/limits")));
            return line.find() ? Integer.parseInt(line.group(1)) : USUAL_LIMIT;
        } catch (IOException _) {
            return USUAL_LIMIT;
        }
    }
}
