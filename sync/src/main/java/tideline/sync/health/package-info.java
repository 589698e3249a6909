/**
 * Carries each replica's certificate expiry, free disk and damage to every depot, for operators. Nothing that a replica
 * decides depends on it. See docs/fleet-view.md.
 */
package tideline.sync.health;
