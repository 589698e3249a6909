package tideline.lab.rig.host;

import java.io.IOException;
import java.util.List;
import tideline.lab.rig.history.Entry.Did;
import tideline.lab.rig.history.Entry.Wired;
import tideline.lab.rig.scenario.Action;
import tideline.lab.rig.scenario.Step;

/** Carries out the part of the timeline that concerns one replica and the links that it dials, and records when. */
final class FaultInjector {
    private final RunContext context;
    private final HostedReplica member;

    FaultInjector(RunContext context, HostedReplica member) {
        this.context = context;
        this.member = member;
    }

    /** Plays the steps on links with {@code from <= time < to}. Those that are overdue happen at once. */
    void playLinks(long from, long to) throws InterruptedException {
        for (Step step : context.scenario().steps()) {
            List<DialledLink> touched = member.links().stream()
                    .filter(link -> step.touchesLink(link.dialler(), link.peer()))
                    .toList();
            if (from <= step.atMillis() && step.atMillis() < to && !touched.isEmpty()) {
                context.sleepUntil(step.atMillis());
                touched.forEach(link -> apply(step, link));
            }
        }
    }

    /** Plays the steps on the process and its disk, each after the one before has finished. */
    void playProcess(long from) throws IOException, InterruptedException {
        for (Step step : context.scenario().steps()) {
            if (from <= step.atMillis()
                    && !step.action().actsOnLinks()
                    && step.replica().equals(member.name())) {
                context.sleepUntil(step.atMillis());
                act(step.action());
            }
        }
    }

    void act(Action action) throws IOException, InterruptedException {
        long at = context.now();
        member.suffer(action);
        context.record().add(new Did(member.name(), at, context.now(), action));
    }

    private void apply(Step step, DialledLink link) {
        boolean wasCut = link.isCut();
        long at = context.now();
        link.apply(step, context.bottlenecks());
        if (link.isCut() != wasCut) {
            context.record().add(new Wired(link.dialler(), at, link.peer(), link.isCut()));
        }
    }
}
