package tideline.mirror;

import static java.util.Objects.requireNonNull;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.Properties;
import java.util.logging.Level;
import org.postgresql.Driver;

/** How to reach the database: a JDBC URL, and libpq's variables for whatever the URL leaves out. */
final class PostgresAddress {
    private static final Map<String, String> PROPERTY_OF_VARIABLE = Map.of(
            "PGPASSWORD", "password",
            "PGSSLMODE", "sslmode",
            "PGSSLROOTCERT", "sslrootcert",
            "PGSSLCERT", "sslcert",
            "PGSSLKEY", "sslkey",
            "PGCHANNELBINDING", "channelBinding",
            "PGGSSENCMODE", "gssEncMode");

    private final Driver driver = new Driver();
    private final String jdbcUrl;
    private final Properties defaults = new Properties();

    /** @throws IllegalArgumentException without repeating the URL, which may have a password */
    PostgresAddress(String jdbcUrl, Map<String, String> environment) {
        // Its warnings repeat the URL. Whatever matters is also thrown.
        driver.getParentLogger().setLevel(Level.OFF);
        if (!(Driver.parseURL(jdbcUrl, null) instanceof Properties inUrl)) {
            throw new IllegalArgumentException(
                    "the database's URL must be like jdbc:postgresql://host:5432/database?user=name");
        }
        defaults.setProperty("ApplicationName", "tideline mirror");
        defaults.setProperty("loginTimeout", "30");
        defaults.setProperty("tcpKeepAlive", "true");
        environment.forEach(this::take);
        if (inUrl.containsKey("ssl")) {
            // The driver takes that for verify-full, but only if it is given no mode.
            defaults.remove("sslmode");
        }
        defaults.putAll(requireNonNull(Driver.parseURL(jdbcUrl, defaults)));
        // Given an authority, libpq checks the server's certificate in this mode too, and the driver does not.
        if (defaults.containsKey("sslrootcert")) {
            defaults.replace("sslmode", "require", "verify-ca");
        }
        if ("system".equals(defaults.get("sslrootcert"))) {
            throw new IllegalArgumentException(
                    "the mirror needs the database's authority as a file, and not as 'system'");
        }
        // Its parameters would overrule those above.
        this.jdbcUrl = jdbcUrl.split("\\?", 2)[0];
    }

    Properties settings() {
        return (Properties) defaults.clone();
    }

    /** @param patience how long the database may be silent */
    Connection connect(Duration patience) throws SQLException {
        Properties properties = settings();
        properties.putIfAbsent("socketTimeout", Long.toString(patience.toSeconds()));
        return requireNonNull(driver.connect(jdbcUrl, properties));
    }

    private void take(String variable, String value) {
        if (value.isEmpty()) {
            return;
        }
        if (PROPERTY_OF_VARIABLE.get(variable) instanceof String property) {
            defaults.setProperty(property, value);
        } else if (variable.startsWith("PGSSL") || variable.startsWith("PGREQUIRE")) {
            throw new IllegalArgumentException("the mirror cannot honour " + variable
                    + ", so it did not connect. Unset it, and say what you need in the database's URL");
        }
    }
}
