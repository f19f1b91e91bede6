module example.com/wallet

go 1.26.8
