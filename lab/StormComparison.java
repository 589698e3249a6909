package tideline.lab.sim;
import java.util.*;
import tideline.sync.*;
public class StormComparison {
  public static void main(String[] a) {
    for (String row : a[0].split(",",-1)) for (int seed = 1; seed <= Integer.parseInt(a[1]); seed++) {
      Fleet f = new Fleet(seed + Integer.getInteger("seed", 0));
      if (row.equals("evening")||row.equals("mixed")) f.catchUp(CatchUpMode.EXACT);
      Storm s = new Storm(f, row.equals("stated") ? Storm.TUNING.withUplink(250_000) : Storm.TUNING);
      boolean two = row.equals("two");
      if (two) { f.addDepot("depot-2", "depot-1"); s.addTrains(2, "depot-2"); }
      List<Machine> t = new ArrayList<>(two ? s.addTrains(39, "depot-1", "depot-2") : s.addTrains(39, "depot-1"));
      f.converge();
      if (row.equals("evening") || row.equals("mixed")) { for (int i = 0; i < 13; i++) { s.leave(t.subList(3*i, 3*i+3)); s.miss(row.equals("mixed") ? 2 : 5);} Collections.shuffle(t, new Random(seed)); }
      else { s.leave(t); s.miss(row.equals("twenty") ? 20 : 10); }
      if (row.equals("slow") || row.equals("allslow")) for (int i = 0; i < 39; i += row.equals("slow") ? 4 : 1) f.network().setRoute(f.at("depot-1"), t.get(i), new Route(10, 3, 1200));
      if (!row.startsWith("free") && !row.equals("allslow")) { SharedLink l = s.cap("depot-1", row.equals("narrow") ? 70 : 250);
        if (row.equals("halved")) f.timeline().after(30000, () -> l.setRate(125)); }
      if (two) s.cap("depot-2", 250);
      int[] down = {0};  if (Boolean.getBoolean("tideline.trace")) f.listen((m, e) -> { if (e instanceof Event.SwitchedToCompacted) System.out.println("SW " + m + e.describe()); });
      f.listen((m, e) -> { if (e instanceof Event.LinkDown d && d.reason().contains("silent")) down[0]++; });
      s.bringBack(t, row.equals("evening") ? 250000 : row.equals("freeslowly") ? 60000 : 10000);
      List<Double> r = s.awaitAllCurrent();
      System.out.printf("%-10s first %.1f median %.1f mean %.1f p75 %.1f worst %.1f compacted %d moved %d silent %d%n", row, r.get(0), r.get(19), r.stream().mapToDouble(x->x).average().orElse(0), r.get(28), r.getLast(), f.tally().of(Milestone.SWITCHED_TO_COMPACTED), f.tally().of(Milestone.TRAIN_SENT_ON), down[0]);
    }
  }
}
