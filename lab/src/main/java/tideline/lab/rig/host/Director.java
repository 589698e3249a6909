package tideline.lab.rig.host;

import java.io.IOException;
import java.util.List;
import tideline.lab.rig.history.Entry.Did;
import tideline.lab.rig.history.Entry.Wired;
import tideline.lab.rig.scenario.Action;
import tideline.lab.rig.scenario.Step;

/** Carries out the part of the timeline that concerns one replica and the links that it dials, and records when. */
final class Director {
    private final Stage stage;
    private final Member member;

    Director(Stage stage, Member member) {
        this.stage = stage;
        this.member = member;
    }

    /** Plays the steps on links with {@code from <= time < to}. Those that are overdue happen at once. */
    void playLinks(long from, long to) throws InterruptedException {
        for (Step step : stage.scenario().steps()) {
            List<Wire> touched = member.wires().stream()
                    .filter(wire -> step.touchesLink(wire.dialler(), wire.peer()))
                    .toList();
            if (from <= step.atMillis() && step.atMillis() < to && !touched.isEmpty()) {
                stage.sleepUntil(step.atMillis());
                touched.forEach(wire -> apply(step, wire));
            }
        }
    }

    /** Plays the steps on the process and its disk, each after the one before has finished. */
    void playProcess(long from) throws IOException, InterruptedException {
        for (Step step : stage.scenario().steps()) {
            if (from <= step.atMillis()
                    && !step.action().actsOnLinks()
                    && step.replica().equals(member.name())) {
                stage.sleepUntil(step.atMillis());
                act(step.action());
            }
        }
    }

    void act(Action action) throws IOException, InterruptedException {
        long at = stage.now();
        member.suffer(action);
        stage.record().add(new Did(member.name(), at, stage.now(), action));
    }

    private void apply(Step step, Wire wire) {
        boolean wasCut = wire.isCut();
        long at = stage.now();
        wire.apply(step, stage.bottlenecks());
        if (wire.isCut() != wasCut) {
            stage.record().add(new Wired(wire.dialler(), at, wire.peer(), wire.isCut()));
        }
    }
}
