package tideline.lab.example;

import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import tideline.client.ChangeFeed;
import tideline.client.ChangeFeed.Change;
import tideline.client.ChangeFeed.Reset;
import tideline.client.Edit;
import tideline.client.Records;
import tideline.client.Saved;
import tideline.client.Stored;
import tideline.client.Tag;
import tideline.client.Tideline;
import tideline.lab.fleet.SmallFleet;
import tideline.testkit.link.LinkProxy;

/** The Java client at work, against two real replicas. Read it from the top down. */
@Command(
        name = "example",
        mixinStandardHelpOptions = true,
        description = "Runs an application: a crew keeps working in a tunnel, then settles a conflict.")
public final class CrewInTunnel implements Callable<Integer> {
    record Defect(String kind, int severity, String status) {}

    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private final PrintWriter out;

    public CrewInTunnel() {
        this(new PrintWriter(System.out, true, System.out.charset()));
    }

    CrewInTunnel(PrintWriter out) {
        this.out = out;
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (SmallFleet fleet = SmallFleet.start(1)) {
            SmallFleet.Train train = fleet.trains().getFirst();
            tell(fleet.depot(), train.client(), train.link());
        }
        return 0;
    }

    private void tell(Tideline office, Tideline crew, LinkProxy radio) {
        Tag reported = defects(office).put("D1", new Defect("crack", 2, "open"));
        out.println("The office reports a defect. The crew reads it: "
                + read(crew, reported).body());

        radio.cut();
        out.println("\nThe train enters a tunnel.");
        Saved logged = logDefects(crew);
        defects(office).patch("D1", Map.of("severity", 3, "status", "scheduled"));
        out.println("Meanwhile the office schedules D1, at severity 3.");

        try (ChangeFeed feed = office.changes(null)) {
            radio.heal();
            out.println("\nThe train comes out. The office's change feed shows:");
            follow(feed, logged.last());
        }

        Tag settled = settleSeverity(office, read(office, logged.last()));
        Stored<Defect> onBoard = read(crew, settled);
        out.printf(
                "The crew reads %s, with %d conflicts.%n",
                onBoard.body(), onBoard.conflicts().size());
    }

    private Saved logDefects(Tideline crew) {
        List<Edit> findings = List.of(
                Edit.patch("defects", "D1", Map.of("severity", 5)),
                Edit.put("defects", "D2", new Defect("loose clip", 1, "open")),
                Edit.put("defects", "D3", new Defect("seepage", 3, "open")));
        Saved logged = crew.writeThrough(findings, Duration.ofMillis(500));
        out.println("The crew raises D1 to severity 5, and logs D2 and D3.");
        out.println("All three are saved on the train. Does a depot have them? " + logged.onPeer());
        return logged;
    }

    private void follow(ChangeFeed feed, Tag last) {
        while (true) {
            switch (feed.next().orElseThrow()) {
                case Reset(var reason) -> {
                    out.println("  some changes cannot be shown: " + reason);
                    return;
                }
                case Change change -> {
                    out.printf(
                            "  %s %s %s from %s%n",
                            change.op(),
                            change.id(),
                            change.body(),
                            change.tag().writer());
                    if (change.tag().equals(last)) {
                        return;
                    }
                }
            }
        }
    }

    /** The two edits of the severity were concurrent, so both survive until somebody chooses. */
    private Tag settleSeverity(Tideline office, Stored<Defect> defect) {
        int worst = defect.body().severity();
        out.println("\nD1 is now " + defect.body());
        for (Stored.Conflict conflict : defect.conflicts().getOrDefault("severity", List.of())) {
            out.printf("  but %s said severity %s%n", conflict.tag().writer(), conflict.value());
            worst = Math.max(worst, conflict.value().as(Integer.class));
        }
        out.println("The office settles on the worst, " + worst + ".");
        return defects(office).resolve(defect, "severity", worst);
    }

    /** Waiting for a tag makes a read at one replica see a write made at another. */
    private static Stored<Defect> read(Tideline replica, Tag write) {
        return defects(replica.after(write, PATIENCE)).get("D1").orElseThrow();
    }

    private static Records<Defect> defects(Tideline replica) {
        return replica.records("defects", Defect.class);
    }
}
