"""Suspends absent members from the tables that permit it, and resumes them (model/suspension.pml)."""
