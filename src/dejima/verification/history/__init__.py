"""A black-box checker of the promises. It sees only what clients and operators can see."""
