require "active_record"

ActiveRecord::Base.establish_connection

class Ride < ActiveRecord::Base
  has_many :receipts
end

class Receipt < ActiveRecord::Base
  belongs_to :ride, touch: true
end

def book_ride(surcharge)
  Ride.transaction do
    ride = Ride.create!(fare: 20)
    ride.with_lock { ride.increment!(:fare, surcharge) }
    ride.receipts.create!(details: { surcharge: surcharge }, tags: ["card"])
  end
end

book_ride(5)
begin
  book_ride(5000)
rescue ActiveRecord::StatementInvalid => error
  puts error.message
end
