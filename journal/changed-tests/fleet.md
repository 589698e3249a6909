# Scenarios and checks of the rig that changed

| old test | what it demanded | why it changed | what replaces it |
|---|---|---|---|
| `storm.rig` | 2,400 full replicas on links of 150 Mbit/s, writing for 760 s, with a probe and a scan every 5 s and a glance every second. | The railway's links are 5 to 300 Mbit/s, and most trains are to have scopes. | The same fleet, outage and killed depot, with the four classes of link, 30 ms between depots, and 1,560 scoped trains. **It is a different test, and a pass of it is no pass of the old one.** It writes for 960 s, because the slowest full trains need minutes for their bytes and must be timed while writes go on. So promise 4's minute starts 220 s after the last fault, and not 20 s. Probes, scans, glances and samples come half as often. Every scope holds the probes, which at the old rate would have added a third to its writes, and the records had to be small enough to collect. All this was decided before its first run. |
| `evening-real-data.rig` | One depot and 41 trains, with whole exports compared. It had run only at a tiny size. | A depot settles writes only with a second one. A whole export at full size takes 10 to 20 minutes on every machine. | Two depots and 39 trains. **It compares 5% of each full replica**, in 20 stretches, and all of each scoped train. The finding says so, and `--set exported-share=1` compares everything. `storm-real-data.rig` is new, and does the same. |
| The check of scoped trains | Every full replica exported the one scope, and all had to agree. | Each train can now have its own scope. | Each scoped train must equal one full replica within its scope, and fails if none exported it. The full replicas must equal each other, as before. `CheckerTest` covers the three outcomes. |
| `ScenarioTest.trainsWithGapsStartCutOff…` | The trains that never left make the whole rate. | The absent trains' writes came on top of the rate. | They make what is left of it. |
