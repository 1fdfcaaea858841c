"""Starts real Twinblock processes, injects faults and records what clients observe."""
