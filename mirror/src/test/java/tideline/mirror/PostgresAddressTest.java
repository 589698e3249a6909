package tideline.mirror;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.postgresql.jdbc.SslMode;

class PostgresAddressTest {
    private static final String URL = "jdbc:postgresql://127.0.0.1/office?user=mirror";

    @Test
    void aVariableCountsOnlyWhereTheUrlIsSilent() throws SQLException {
        assertEquals(SslMode.VERIFY_FULL, modeOf("", Map.of("PGSSLMODE", "verify-full")));
        assertEquals(SslMode.VERIFY_FULL, modeOf("&ssl=true", Map.of("PGSSLMODE", "disable")));
        assertEquals(SslMode.VERIFY_CA, modeOf("&sslmode=verify-ca", Map.of("PGSSLMODE", "disable")));
    }

    @Test
    void anAuthorityIsNeverLeftUnchecked() throws SQLException {
        assertEquals(SslMode.VERIFY_CA, modeOf("&sslmode=require", Map.of("PGSSLROOTCERT", "ca.pem")));
        assertEquals(SslMode.VERIFY_CA, modeOf("&sslrootcert=ca.pem", Map.of("PGSSLMODE", "require")));
        assertEquals(SslMode.REQUIRE, modeOf("&sslmode=require", Map.of()));
        assertThrows(IllegalArgumentException.class, () -> modeOf("", Map.of("PGSSLROOTCERT", "system")));
    }

    private static SslMode modeOf(String query, Map<String, String> variables) throws SQLException {
        return SslMode.of(new PostgresAddress(URL + query, variables).settings());
    }
}
