/** What a run is to do. Every host derives the same fleet and timeline from the same text and seed. */
package tideline.lab.rig.scenario;
