/**
 * The view of the whole fleet that each depot keeps for operators. Nothing that a replica decides depends on it. See
 * docs/fleet-view.md.
 */
package tideline.sync.fleet;
