package tideline.cli.data;

import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tideline.cli.serve.TypedRanges;
import tideline.client.Endpoint;
import tideline.client.TidelineException;
import tideline.mirror.PostgresMirror;
import tideline.record.range.RangeSet;

@Command(
        name = "mirror",
        description = "Keeps a copy of some records in another database.",
        subcommands = MirrorCommand.Postgres.class)
public final class MirrorCommand {
    @Command(
            name = "postgres",
            sortOptions = false,
            description =
                    "Keeps a table in PostgreSQL for each collection. It runs until it is stopped, outlasts failures of the"
                            + " database and the replicas, and resumes where it left off.")
    static final class Postgres implements Callable<Integer> {
        @Option(
                names = "--to",
                required = true,
                paramLabel = "JDBC_URL",
                description =
                        "Such as jdbc:postgresql://localhost/office?user=tideline. Give a password in PGPASSWORD or ~/.pgpass.")
        private String jdbcUrl = "";

        @Option(
                names = "--schema",
                paramLabel = "NAME",
                description = "The schema for its tables, which is made if need be. Default: tideline.")
        private String schema = "tideline";

        @Option(
                names = "--scope",
                required = true,
                paramLabel = "RANGE",
                description = "Such as defects, defects/D020..D039 or '*'. May be repeated.")
        private List<String> scope = List.of();

        @Option(
                names = "--url",
                arity = "1..*",
                paramLabel = "URL",
                description =
                        "A replica's HTTP address. Give several, and the next is used when one fails. Default: TIDELINE_URL, or http://127.0.0.1:7400.")
        private List<String> urls = List.of();

        @Mixin
        private final ReplicaAccess access = new ReplicaAccess();

        @Option(
                names = "--replace",
                description = "Take over tables that hold another scope, and copy the records afresh.")
        private boolean replace;

        @Option(names = "--once", description = "Bring the tables up to date from a replica that is current, and exit.")
        private boolean once;

        @Override
        public Integer call() throws IOException, InterruptedException {
            return mirror().code;
        }

        private ExitCode mirror() throws IOException, InterruptedException {
            try {
                List<String> ranges =
                        RangeSet.parse(TypedRanges.parse("--scope", scope)).texts();
                new PostgresMirror(
                                jdbcUrl,
                                schema,
                                ranges,
                                replace,
                                replicas(),
                                line -> System.err.println(HumanText.harmless(line)))
                        .run(!once);
                return ExitCode.DONE;
            } catch (SQLException e) {
                return ExitCode.FAILED.because("PostgreSQL: " + e.getMessage());
            } catch (TidelineException.Refused e) {
                return ExitCode.ofRefusal(e.status(), false).because(e.getMessage());
            } catch (TidelineException.NoAnswer e) {
                return ExitCode.NO_ANSWER.because(e.getMessage());
            } catch (IllegalArgumentException e) {
                return ExitCode.BAD_USAGE.because(e.getMessage());
            }
        }

        private List<Endpoint> replicas() throws IOException {
            List<Endpoint> replicas = new ArrayList<>();
            for (String url : urls) {
                replicas.add(access.endpoint(url, System.getenv()));
            }
            return urls.isEmpty() ? List.of(access.endpoint(null, System.getenv())) : replicas;
        }
    }
}
