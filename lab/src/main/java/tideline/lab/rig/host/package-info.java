/** One machine's share of a run: its replicas, their links and their clients. */
package tideline.lab.rig.host;
