import os
def k(n,d): return float(os.environ.get(n,d))
LEAD=k("LEAD",0); HOT=k("HOT",1); LATE=k("LATE",.5); SLOW=k("SLOW",1.25); FL=k("FL",.5); OWN=k("OWN",1)
NOORDER=k("NOORDER",0)
THRIFTY=k("THRIFTY",0)
